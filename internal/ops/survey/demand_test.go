package survey

import (
	"fmt"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/pharmacy"
)

func TestACellThatRefusesOrIsPastItsPlanNamesTheHospital(t *testing.T) {
	for _, test := range []struct {
		cells, big, small int
		cause, advice     string
	}{
		{2, 9000, 3000, "", ""},
		{2, layout.CellRate, 3000, "", "by the hospital big. Run `unidose balance run --apply`."},
		{2, 400, 100, engine.CauseCell, "by the hospital big. Run `unidose balance run --apply`."},
		{1, 400, 100, engine.CauseOverload, "Add a cell with `unidose grow`, and then run `unidose balance run --apply`."},
		{2, 400, 0, engine.CauseCell, "would not help."},
		{2, 400, 100, engine.CauseLane, ""},
	} {
		report := func(tenant string, rate int) Report {
			demand := onceclient.Demand{Rate: rate}
			if rate > 0 {
				demand.Busiest = map[string]int{tenant: rate}
			}
			if tenant == "big" && test.cause != "" {
				demand.Refused = []onceclient.Refused{{Tenant: tenant, Cause: test.cause, Count: 3}}
			}
			return Report{Node: config.Node{Cell: "a"}, Status: onceclient.Status{Demand: demand}}
		}
		d := &config.Deployment{App: pharmacy.Definition, Dir: "run", Cells: make([]config.Cell, test.cells)}
		reports := []Report{report("small", test.small), report("big", test.big/2), report("big", test.big/2)}
		if got := AdviseMove(d, reports, "a"); !strings.HasSuffix(got, test.advice) || (got == "") != (test.advice == "") {
			t.Errorf("%+v: got %q", test, got)
		}
		want := "<nil>"
		if test.cause != "" {
			want = "cell a has just refused big 6 times with 429, as " + test.cause
		}
		if got := fmt.Sprint(Refusals(reports, "a")); got != want {
			t.Errorf("%+v: got %q", test, got)
		}
	}
}
