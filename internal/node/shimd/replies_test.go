package shimd

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func TestTheLogNamesEveryCallThatHadABadReplyAndNothingElse(t *testing.T) {
	raised := *pharmacy.App
	raised.Version = 1
	complaints := newComplaints(raised.Definition().Rules)
	override := strings.Repeat("o", 64) + strings.Repeat(engine.OverrideSuffix, engine.MaxOverrides)
	for call, want := range map[string]bool{
		"a:1:h1:o1:cabinet:1":               true,
		"a:1:h1:" + override + ":cabinet:1": true,
		"a:1:h1:o1~o:cabinet:v1:1":          true,
		"a:1:h1:DOE^JANE:cabinet:1":         false,
		"a:1:h1:o1:DOE:1":                   false,
		"DOE":                               false,
	} {
		if got := complaints.isCall(call); got != want {
			t.Errorf("isCall(%q) is %v", call, got)
		}
	}
}

func TestAnErrorNeverReachesTheCellAsAReceipt(t *testing.T) {
	for _, c := range []struct {
		system, body string
		refused      bool
	}{
		{"billing", `{"ref":"","error":"database unavailable"}`, true},
		{"billing", `{"ref":"e7","error":"duplicate"}`, true},
		{"register", `{"ref":"e7","success":false}`, true},
		{"billing", `{"ref":"r1","error":null}`, false},
		{"register", `{"ref":"  "}`, true},
		{"register", `{"ref":"","entry":7}`, false},
		{"billing", `{"ref":"r1"}`, false},
		{"billing", ``, false},
		{"cabinet", `{"ref":"","released":true,"remaining":1}`, false},
	} {
		refusal, flaw := judge(pharmacy.Definition, &wire.Reply{Call: "a:1:h1:o1:" + c.system + ":1", Body: []byte(c.body)})
		if (refusal != nil) != c.refused || flaw != nil {
			t.Errorf("%s from %s gets %v and %v", c.body, c.system, refusal, flaw)
		}
	}
}
