package survey_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

func TestAskKeepsWholeAnswersAndReportsTheSilent(t *testing.T) {
	d, err := layout.Init(pharmacy.Definition, t.TempDir(), layout.Options{})
	if err != nil {
		t.Fatal(err)
	}
	identity, _ := keys.Load(d.Dir, "a1")
	token, _ := access.Token(d.Dir)
	leader := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" && r.Header.Get("Authorization") == "Bearer "+token {
			fmt.Fprint(w, `{"name": "a1", "cell": "a", "role": "leader", "in_flight": 3, "novelty": 1}`)
		}
	}))
	leader.TLS = identity.Serving()
	leader.StartTLS()
	defer leader.Close()
	// Never started, it takes connections and says nothing, like a paused replica.
	frozen := httptest.NewUnstartedServer(nil)
	defer frozen.Close()
	nodes := d.Nodes("")[:2]
	nodes[0].URL, nodes[1].URL = leader.URL, "https://"+frozen.Listener.Addr().String()

	reports, err := survey.Ask(t.Context(), d.Dir, nodes)

	if err != nil {
		t.Fatal(err)
	}
	if r := reports[0]; r.Ready() != nil || r.Status.InFlight != 3 || !strings.Contains(string(r.Body), "novelty") {
		t.Errorf("a1's report is %+v", r)
	}
	if reports[1].Ready() == nil {
		t.Error("the frozen replica counts as ready")
	}
	if name, err := survey.Leader(reports, "a"); name != "a1" {
		t.Errorf("the leader of a is %q: %v", name, err)
	}
	if name, err := survey.Leader(reports, "b"); err == nil {
		t.Errorf("%s leads a cell that it is not in", name)
	}
}
