package fhir

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/settings"
)

// A refuser gives every request the same answer, and knows of a cell b.
type refuser replica.Answer

func (r refuser) Do(context.Context, *replica.Request, time.Duration) replica.Answer {
	return replica.Answer(r)
}

func (refuser) Trail() *trail.Recorder { return nil }

func (refuser) Deployment() *config.Deployment {
	app := *pharmacy.App
	app.Doors = func(server *once.Server[pharmacy.Request]) error {
		server.OpenHTTP(New(pharmacy.Service{Server: server}, &settings.Tables{}, nil))
		return nil
	}
	return &config.Deployment{App: app.Definition(), Cells: []config.Cell{{Name: "b", Replicas: []config.Replica{{API: "b1:7501"}}}}}
}

func TestRefusalsTellTheClientWhatToDoNext(t *testing.T) {
	dir := t.TempDir()
	if err := access.Init(pharmacy.Definition, dir); err != nil {
		t.Fatal(err)
	}
	token, _ := access.Token(dir)
	keeper, _ := access.Load(pharmacy.Definition, dir)
	for method, path := range map[string]string{"POST": "/fhir/h1/MedicationRequest", "GET": "/fhir/h1/MedicationDispense?patient=p1"} {
		for _, want := range []struct {
			node          refuser
			status        int
			header, value string
		}{
			{refuser{Refusal: engine.Elsewhere, Cell: "b"}, http.StatusTemporaryRedirect, "Location", "https://b1:7501" + path},
			{refuser{Refusal: engine.Elsewhere, Cell: "unknown"}, http.StatusServiceUnavailable, "Retry-After", "1"},
			{refuser{Refusal: engine.Overloaded}, http.StatusTooManyRequests, "Retry-After", "1"},
			{refuser{Unavailable: true}, http.StatusServiceUnavailable, "Retry-After", "1"},
		} {
			request, got := httptest.NewRequest(method, path, strings.NewReader(good)), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {mediaType}}
			h, err := host.New(want.node.Deployment(), config.Replica{}, want.node, keeper)
			if err != nil {
				t.Fatal(err)
			}
			h.HTTP[0].ServeHTTP(got, request)
			if got.Code != want.status || got.Header().Get(want.header) != want.value || !strings.Contains(got.Body.String(), "OperationOutcome") {
				t.Errorf("%s: want %+v, got %d %v %s", method, want, got.Code, got.Header(), got.Body)
			}
		}
	}
}

func TestARefusalNamesToTheTrailWhatItsRequestWouldHaveRead(t *testing.T) {
	order, patient := once.About{Tenant: "h1", ID: "o_1"}, once.About{Tenant: "h1", Subject: "p1"}
	for _, c := range []struct {
		id, query string
		want      once.About
	}{
		{"o.-1", "", order},
		{"", "_id=o.-1", order},
		{"", "identifier=o_1", order},
		{"", "identifier=urn:ehr%7Co_1", order},
		{"", "prescription=MedicationRequest/o.-1", order},
		{"", "patient=p1", patient},
		{"", "subject=Patient/p1", patient},
	} {
		request := httptest.NewRequest(http.MethodGet, "/?"+c.query, nil)
		request.SetPathValue("hospital", "h1")
		request.SetPathValue("id", c.id)
		if got := new(door).about(request); got != c.want {
			t.Errorf("%q %q is about %+v", c.id, c.query, got)
		}
	}
}
