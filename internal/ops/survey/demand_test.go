package survey

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/pharmacy"
)

func TestTheBusiestHospitalOfAFullCellIsSentWhereThereIsRoom(t *testing.T) {
	d := &config.Deployment{App: pharmacy.Definition, Dir: "run", Cells: []config.Cell{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Systems: []config.System{{Name: "cabinet"}}}
	for _, test := range []struct {
		big, small, b, c int
		overloaded       bool
		want             string
	}{
		{20_000, 19_000, 0, 0, false, ""},
		{30_000, 19_000, 9000, 8000, false, "unidose move run big c"},
		{9000, 3000, 1000, 2000, true, "unidose move run big b"},
		{9000, 3000, 4000, 4000, true, "and move it there."},
		{30_000, 19_000, 16_000, 16_000, false, "and move it there."},
		{50_000, 3000, 1000, 0, false, "unidose move run big c"},
		{50_000, 0, 0, 0, false, "would not help."},
	} {
		report := func(cell, role, tenant string, rate int) Report {
			rate = rate * layout.CellRate / 45_000 // The table is for a cell of that size.
			demand := onceclient.Demand{Rate: rate, Overloaded: test.overloaded && tenant == "big"}
			if rate > 0 {
				demand.Busiest = map[string]int{tenant: rate}
			}
			return Report{Node: config.Node{Cell: cell}, Status: onceclient.Status{Role: role, Demand: demand}}
		}
		got := AdviseMove(d, []Report{
			report("a", "leader", "small", test.small), report("a", "follower", "big", test.big/2), report("a", "follower", "big", test.big/2),
			report("b", "leader", "h2", test.b), report("c", "leader", "h3", test.c),
		}, "a")
		if !strings.HasSuffix(got, test.want) || (got == "") != (test.want == "") {
			t.Errorf("%+v: got %q", test, got)
		}
	}
}
