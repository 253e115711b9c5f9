package survey_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/pharmacy"
)

func TestACellWhoseOrdersAreNotGettingThroughSaysWhy(t *testing.T) {
	slowZone := func(r []survey.Report) { r[1].Status.SyncMS, r[2].Status.SyncMS = 1500, 1500 }
	for _, c := range []struct {
		fault func([]survey.Report)
		want  string
	}{
		{slowZone, "<nil>"},
		{func(r []survey.Report) {
			r[1].Status.Serving, r[1].Status.Holdups = false, []onceclient.Holdup{{System: "cabinet", Waiting: 3}}
		}, "<nil>"},
		{func(r []survey.Report) { slowZone(r); r[4] = survey.Report{Node: r[4].Node, Err: errors.New("down")} }, "slow disks: a2 (1500 ms), a3 (1500 ms)"},
		{func(r []survey.Report) {
			r[0].Status.Holdups = []onceclient.Holdup{{System: "register", Waiting: 40, OneCall: true, Call: "a:7:h1:o1:register:1"}}
		}, "40 orders of cell a are waiting for one call to register that has no answer: a:7:h1:o1:register:1"},
		{func(r []survey.Report) {
			r[0].Status.Holdups = []onceclient.Holdup{{System: "formulary", Waiting: 5000, Slow: true}}
		}, "5000 orders of cell a are waiting for formulary, which is busy or slow"},
		{func(r []survey.Report) {
			r[0].Status.Failing = &onceclient.Failing{Failed: 9, Ended: 10, Reason: "formulary_unavailable"}
		}, "9 of the last 10 orders of cell a have failed, the latest as formulary_unavailable"},
		{func(r []survey.Report) {
			for i := range r {
				r[i].Status.Serving = false
			}
		}, "no replica of cell a takes orders"},
	} {
		var reports []survey.Report
		for i, role := range []string{"leader", "follower", "follower", "follower", "follower"} {
			reports = append(reports, survey.Report{Node: config.Node{Name: fmt.Sprint("a", i+1), Cell: "a"}, Status: onceclient.Status{Role: role, Serving: true}})
		}
		c.fault(reports)
		if got := fmt.Sprint(survey.Diagnose(pharmacy.Definition, "run", reports, "a")); !strings.Contains(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

// Three disks have hung, and the leader's has only just come back. Its followers have applied what it has yet to.
func TestOrdersThatWaitAreReportedThoughTheLeaderHasYetToSeeThem(t *testing.T) {
	statuses := []onceclient.Status{{Role: "leader", SyncMS: 26_000}}
	for range 4 {
		holdups := []onceclient.Holdup{{System: "cabinet", Waiting: 63, Slow: true}}
		statuses = append(statuses, onceclient.Status{Role: "follower", Serving: true, Holdups: holdups})
	}
	var reports []survey.Report
	for i, status := range statuses {
		reports = append(reports, survey.Report{Node: config.Node{Name: fmt.Sprint("a", i+1), Cell: "a"}, Status: status})
	}
	if survey.Diagnose(pharmacy.Definition, "run", reports, "a") == nil {
		t.Error("the cell is called well, while every replica that serves says that orders are held up")
	}
}

func TestAHaltedCellBlamesNothingButItsHalt(t *testing.T) {
	status := onceclient.Status{Role: "leader", Halt: "fenced", Holdups: []onceclient.Holdup{{Waiting: 70}, {System: "cabinet", Waiting: 1, OneCall: true}}}
	got := survey.Diagnose(pharmacy.Definition, "run", []survey.Report{{Node: config.Node{Name: "a1", Cell: "a"}, Status: status}}, "a")
	if want := "a1 says that cell a is halted: fenced\ncell a has forgotten something: put back its newer disks if you have them, " +
		"or else give it every system's action log, with `unidose unfence run a --why TEXT --log SYSTEM=FILE...`"; fmt.Sprint(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestACellThatWaitsForAPersonNamesTheCommand(t *testing.T) {
	statuses := map[rune]onceclient.Status{
		't': {Role: "follower", Trusted: true}, 's': {Role: "recovering"}, 'b': {Role: "recovering", DiskLoss: "blank"},
		'B': {Role: "follower", Trusted: true, Halt: "build"}, 'F': {Role: "recovering", Halt: "fenced"},
		'C': {Role: "leader", Halt: "clock"}, 'R': {Role: "leader", Halt: "roll_call"}, 'D': {Role: "leader", Halt: "diverged"}, 'I': {Role: "leader", Halt: "incidents"},
		'H': {Role: "leader", Serving: true, Holdups: []onceclient.Holdup{{System: "cabinet/east", Waiting: 4, OneCall: true}}},
	}
	for cell, want := range map[string]string{
		"ttss-": "start a5, on an empty disk if need be; or, only if those disks have not been emptied, restored or swapped, run `unidose vouch 100%d a3 a4`",
		"tbss-": "`unidose vouch 100%d a3 a4`",
		"FFF--": "`unidose vouch 100%d a1 a2 a3`",
		"ttbb-": "lost disks of a3, a4, and to catch them up takes all five replicas: start a5",
		"t-t--": "a2, a4, a5 gave no status: mend the network, or start each on its machine, as in `unidose replica 100%d a2`",
		"ttt--": "by itself",
		"ssbbs": "by itself",
		"BBBBB": "needs_build",
		"Ctttt": "`unidose confirm-time 100%d --time",
		"Rtttt": "`unidose shim 100%d NAME`",
		"Dtttt": "no three replicas of cell a agree",
		"Itttt": "`unidose incidents 100%d`",
		"Htttt": "`unidose reconcile 100%d --system cabinet/east --log FILE --guided`",
	} {
		var reports []survey.Report
		for i, letter := range cell {
			reports = append(reports, survey.Report{Node: config.Node{Name: fmt.Sprint("a", i+1), Cell: "a", Role: config.RoleReplica}, Status: statuses[letter]})
			if letter == '-' {
				reports[i].Err = errors.New("down")
			}
		}
		got := fmt.Sprint(survey.Diagnose(pharmacy.Definition, "100%d", reports, "a"))
		if !strings.Contains(got, want) || strings.Contains(got, "%!") || strings.Contains(got, "unidose vouch") != strings.Contains(want, "unidose vouch") {
			t.Errorf("of %s it says %q, and not %q", cell, got, want)
		}
	}
}
