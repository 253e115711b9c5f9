package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

const withInstances = minimal + `[[system]]
name = "cabinet"
instance = "boston"
hospitals = ["h001", "h002"]
address = "localhost:1"
timing = {call = "20s"}
standin = {name = "standin-c", max_latency = "1s"}
[[system]]
name = "cabinet"
instance = "denver"
hospitals = ["h003"]
address = "localhost:2"
shim = [{name = "shim-denver", data = "data/shim-denver"}, {name = "shim-c"}]
[[system]]
name = "cabinet"
instance = "gone"
hospitals = []
address = "localhost:3"
standin = {name = "standin-c"}
`

func TestInstancesShareTheNodesOfEarlierTables(t *testing.T) {
	d := mustLoad(t, withInstances)
	first, boston, denver, gone := &d.Systems[1], &d.Systems[4], &d.Systems[5], &d.Systems[6]
	equal(t, "what shim-c fronts", d.Fronted("shim-c"), []*System{first, boston, denver, gone})
	equal(t, "what shim-denver fronts", d.Fronted("shim-denver"), []*System{denver})
	equal(t, "what the stand-in plays", d.Played("standin-c"), []*System{first, boston, gone})
	equal(t, "Denver's standby", denver.Shims[1], first.Shims[0])
	equal(t, "the number of nodes", len(d.Nodes("")), 5+5+1)
	equal(t, "Boston's log", boston.ActionLog(), filepath.Join(d.Dir, "data/standin-c/cabinet-boston.jsonl"))
	equal(t, "the latencies", [2]time.Duration{boston.Standin.MaxLatency.Duration, gone.Standin.MaxLatency.Duration}, [2]time.Duration{time.Second, 200 * time.Millisecond})
	equal(t, "Boston's timing", d.TimingOf(boston), SystemTiming{d.Timing.Silence, Duration{20 * time.Second}})
	equal(t, "who serves the rest", [3]bool{first.ServesRest(), boston.ServesRest(), gone.ServesRest()}, [3]bool{true})

	if err := d.Save(); err != nil {
		t.Fatal(err)
	}
	again, err := Load(pharmacy.Definition, d.Dir)
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the reloaded deployment", again, d)
	text, _ := os.ReadFile(d.File())
	equal(t, "the times that the shared shim is described", strings.Count(string(text), `"data/shim-c"`), 1)
}

func TestBadInstancesAreRefusedByName(t *testing.T) {
	for _, c := range [][3]string{
		{`["h003"]`, `["h002"]`, `"cabinet of h002 for cell a" is already used by system cabinet/boston`},
		{`["h003"]`, `"*"`, `"cabinet of all other hospitals for cell a" is already used by system cabinet at c:1`},
		{`["h003"]`, `["*"]`, `all other hospitals`},
		{`["h003"]`, `"h003"`, `system cabinet/denver: hospitals: h003 is neither "*" nor a list`},
		{`["h003"]`, `[3]`, `system cabinet/denver: hospitals: [3] is neither`},
		{`["h003"]`, `["h 3"]`, `system cabinet/denver: hospitals: "h 3"`},
		{`"denver"`, `"boston"`, `"cabinet/boston for cell a" is already used`},
		{`"denver"`, `"../x"`, `system cabinet/../x: instance`},
		{`"20s"`, `"-1s"`, `system cabinet/boston: timing.call`},
		{`{name = "shim-c"}`, `{name = "shim-b"}`, `already used by a shim of system billing`},
		{`{name = "shim-c"}`, `{name = "shim-denver"}`, `"shim-denver" is already used`},
		{`{name = "shim-c"}`, `{name = "shim-c", data = "other"}`, `shim shim-c: two tables give it different data`},
	} {
		if _, err := load(t, strings.Replace(withInstances, c[0], c[1], 1)); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: got %v, want %s", c[1], err, c[2])
		}
	}
}

func TestAHospitalMayMoveWhereItsOwnInstancesAreReached(t *testing.T) {
	d := Deployment{Systems: []System{
		{Name: "cabinet"},
		{Name: "cabinet", Instance: "near", Tenants: []string{"h1"}, Cells: []string{"a", "b"}},
		{Name: "cabinet", Instance: "near", Tenants: []string{"h1"}, Cells: []string{"c"}},
		{Name: "cabinet", Instance: "own", Tenants: []string{"h2"}, Cells: []string{"a"}},
	}}
	for move, want := range map[[2]string]bool{{"h1", "b"}: true, {"h1", "c"}: false, {"h2", "b"}: false, {"h3", "c"}: true} {
		if got := d.ShareInstances("a", move[1], move[0]); got != want {
			t.Errorf("the move %v: got %v", move, got)
		}
	}
}
