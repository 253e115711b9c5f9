package shimd

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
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
