package audit_test

import (
	"testing"

	"larchfield.example/unidose/internal/lab/audit"
)

func TestAnInteractionCountsHoweverTheFormularyWritesItsCode(t *testing.T) {
	for name, c := range map[string]struct {
		listing object
		right   bool
	}{
		"padded":       {object{"interacts": []string{"opioid   "}}, true},
		"with a name":  {object{"interacts": []string{"free,opioid^AN OPIOID"}}, true},
		"an alternate": {object{"interacts": []string{"7052"}, "interacts_alternates": []string{"opioid"}}, true},
		"another drug": {object{"interacts": []string{"opioid-2 "}}, false},
	} {
		r := cleanRun()
		line := r.line("formulary", "clash")
		line.Reply = with(line.Reply, c.listing)
		r.tellReply("clash", "formulary", line.Reply)
		if report := audit.Check(r.Evidence); report.OK() != c.right {
			t.Errorf("%s: %v", name, report)
		}
	}
}
