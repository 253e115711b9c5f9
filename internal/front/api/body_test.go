package api

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/doors"
	"larchfield.example/unidose/pharmacy/settings"
)

// An acceptor is a replica that takes every command, and counts them.
type acceptor struct{ refuser }

func (a *acceptor) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	a.begun.Add(1)
	return replica.Answer{Request: request, Unavailable: true}
}

func (a *acceptor) Deployment() *config.Deployment { return &config.Deployment{} }

func (a *acceptor) Vouch(string, replica.Word) error {
	a.begun.Add(1)
	return nil
}

// newDoor returns a door with no replica behind it, and a token that allows everything.
func newDoor(t *testing.T) (door http.Handler, token string) { return doorOf(t, &refuser{}) }

// deployed lets the application open its own routes.
type deployed struct {
	Node
	deployment *config.Deployment
}

func (d deployed) Deployment() *config.Deployment { return d.deployment }

func doorOf(t *testing.T, node Node) (door http.Handler, token string) {
	dir := t.TempDir()
	if err := access.Init(pharmacy.Definition, dir); err != nil {
		t.Fatal(err)
	}
	token, err := access.Token(dir)
	if err != nil {
		t.Fatal(err)
	}
	keeper, err := access.Load(pharmacy.Definition, dir)
	if err != nil {
		t.Fatal(err)
	}
	deployment := &config.Deployment{App: doors.App().Definition(), Sections: &settings.Tables{}}
	h, err := host.New(deployment, config.Replica{}, deployed{node, deployment}, keeper)
	if err != nil {
		t.Fatal(err)
	}
	return New("a", node, h), token
}

func TestALateBodyIsToBeSentAgainOnEveryRouteThatTakesOne(t *testing.T) {
	door, token := newDoor(t)
	for path, method := range map[string]string{
		"/v1/hospitals/h1/orders/o1":             http.MethodPut,
		"/v1/hospitals/h1/orders/o1/resolutions": http.MethodPost,
		"/v1/moves/h1":                           http.MethodPut,
	} {
		late := io.MultiReader(strings.NewReader("{"), iotest.ErrReader(os.ErrDeadlineExceeded))
		request, answer := httptest.NewRequest(method, path, late), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		if door.ServeHTTP(answer, request); answer.Code != http.StatusServiceUnavailable {
			t.Errorf("%s %s got %d: %s", method, path, answer.Code, answer.Body)
		}
	}
}

// RFC 9110 lets any number of spaces follow the scheme, and a 401 is final.
func TestAGoodTokenIsTakenHoweverManySpacesComeBeforeIt(t *testing.T) {
	door, token := newDoor(t)
	request, answer := httptest.NewRequest(http.MethodPut, "/v1/hospitals/h1/orders/o1", strings.NewReader("{}")), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer  "+token)
	if door.ServeHTTP(answer, request); !strings.Contains(answer.Body.String(), "patient is required") {
		t.Errorf("got %d: %s", answer.Code, answer.Body)
	}
}

// sender returns what sends one request, and reports its status and whether it reached the replica.
func sender(t *testing.T) func(route, body string) (status int, reached bool) {
	node := &acceptor{}
	door, token := doorOf(t, node)
	return func(route, body string) (int, bool) {
		method, path, _ := strings.Cut(route, " ")
		request, answer := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		door.ServeHTTP(answer, request)
		return answer.Code, node.begun.Swap(0) > 0
	}
}

const (
	anOrder = "/v1/hospitals/h1/orders/o1"
	aCall   = `"call":"a:1:h1:o1:cabinet:1"`
)

func TestNoRouteThatChangesSomethingGuessesAtItsBody(t *testing.T) {
	send := sender(t)
	for route, members := range map[string][]string{
		"POST " + anOrder + "/resolutions": {aCall, `"void":true`, `"why":"checked"`, `"redeliveries":0`, `"instance":"boston"`},
		"POST " + anOrder + "/evidence":    {aCall, `"void":true`, `"replies":[{"ref":"r1","more":null}]`, `"request":{}`},
		"POST /v1/incidents/closures":      {aCall, `"why":"told the ward"`},
		"PUT " + anOrder + "/cancellation": {`"why":"stopped"`},
		"PUT " + anOrder + "/override":     {`"why":"sepsis"`},
		"POST /v1/acts":                    {`"id":"1"`, `"why":"nightly"`, `"backedUpMs":"1"`},
		"POST /v1/replay":                  {},
		"POST /v1/vouch":                   {},
	} {
		object := func(members ...string) string { return "{" + strings.Join(members, ",") + "}" }
		if status, reached := send(route, object(members...)); !reached {
			t.Errorf("%s got %d for a good body", route, status)
		}
		bad := []string{"null", "[]", object(members...) + "{}", object(append(members, `"dry_run":true`)...)}
		for i, member := range members {
			name, value, _ := strings.Cut(member, ":")
			for _, changed := range []string{member + "," + member, strings.ToUpper(name) + ":" + value, name + ":null", name + ":\"\xff\""} {
				bad = append(bad, object(slices.Replace(slices.Clone(members), i, i+1, changed)...))
			}
		}
		for _, body := range bad {
			if status, reached := send(route, body); reached || status != http.StatusBadRequest {
				t.Errorf("%s got %d for %q, which reached the replica: %t", route, status, body, reached)
			}
		}
	}
}

func TestWhatAnIncidentWouldKeepIsBoundedAtTheDoor(t *testing.T) {
	send := sender(t)
	nested := func(depth int) string { return strings.Repeat(`{"a":`, depth) + "1" + strings.Repeat("}", depth) }
	long := `"instance":"` + strings.Repeat("<", 60_000) + `"`
	for _, c := range []struct {
		route, members string
		taken          bool
	}{
		{"/evidence", `"void":true,` + long, false},
		{"/resolutions", `"void":true,"why":"checked",` + long, false},
		{"/resolutions", `"void":true,"why":"checked","instance":""`, true},
		{"/evidence", `"replies":[` + nested(32) + `]`, true},
		{"/evidence", `"replies":[` + nested(33) + `]`, false},
		{"/evidence", "\"replies\":[{\"ref\":\"\xff\"}]", false},
		{"/evidence", `"replies":[null]`, false},
	} {
		if status, reached := send("POST "+anOrder+c.route, "{"+aCall+","+c.members+"}"); reached != c.taken {
			t.Errorf("%s got %d for %.80q", c.route, status, c.members)
		}
	}
}

func TestAListsFilterMayNotBeEmpty(t *testing.T) {
	send := sender(t)
	for query, taken := range map[string]bool{"patient=": false, "patient": false, "state=": false, "limit=": false, "patient=p1&after=": true, "": true} {
		if status, reached := send("GET /v1/hospitals/h1/orders?"+query, ""); reached != taken {
			t.Errorf("%q got %d", query, status)
		}
	}
}

func TestOnlyACursorMayBeEmptyAtAnyRoute(t *testing.T) {
	described, err := openapi3.NewLoader().LoadFromData(doors.App().OpenAPI)
	if err != nil {
		t.Fatal(err)
	}
	send := sender(t)
	for pattern, item := range described.Paths.Map() {
		for method, operation := range item.Operations() {
			for _, p := range operation.Parameters {
				isCursor := strings.HasSuffix(p.Value.Name, "after") || p.Value.Name == "parked"
				if p.Value.In != "query" || isCursor || pattern == "/v1/doubts" {
					continue
				}
				request := method + " " + strings.ReplaceAll(pattern, "{hospital}", "h1") + "?" + p.Value.Name + "="
				if status, reached := send(request, ""); status != http.StatusBadRequest || reached {
					t.Errorf("%s got %d", request, status)
				}
			}
		}
	}
}

func TestAttemptsAtNoSystemAreNotSaidToBeNone(t *testing.T) {
	if status, _ := sender(t)("GET /v1/attempts", ""); status != http.StatusBadRequest {
		t.Errorf("it got %d", status)
	}
}
