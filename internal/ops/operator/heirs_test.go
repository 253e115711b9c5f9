package operator

import (
	"strings"
	"testing"
)

func TestALineOfAnotherCellGoesOnlyFromARemovedCellToAHomeThatAnswers(t *testing.T) {
	const log = `{"call":"b:1:h1:moved:cabinet:1","reply":{"ref":"r1","released":true}}
{"call":"b:2:h2:stayed:cabinet:1","reply":{"ref":"r2","released":true}}
{"call":"another caller's","reply":{"ref":"r3","released":true}}
`
	homes := map[string]string{"h1": "a", "h2": "b"}
	for name, c := range map[string]struct {
		configured string
		homes      map[string]string
		submitted  int
	}{
		"b has been removed":           {"a", homes, 1},
		"b is configured and left out": {"a b", homes, 0},
		"a gives no placement":         {"a", nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			service := inDoubt(1)
			service.homes = c.homes
			r := Reconciliation{
				App: Pharmacy, System: "cabinet", Log: strings.NewReader(log), VoidAbsent: inDoubt(1).doubts,
				Cells: []string{"a"}, Configured: strings.Fields(c.configured),
			}
			tally, err := r.Run(t.Context(), service)
			shown := strings.Join(service.submitted, ", ")
			if len(service.submitted) != c.submitted || strings.Contains(shown, "stayed") || tally.Void != 1 || (err != nil) != (c.homes == nil) {
				t.Errorf("it submitted %q, and gave %v, with error %v", shown, tally, err)
			}
		})
	}
}
