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
		if got := fmt.Sprint(survey.Diagnose(pharmacy.Definition, reports, "a")); !strings.Contains(got, c.want) {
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
	if survey.Diagnose(pharmacy.Definition, reports, "a") == nil {
		t.Error("the cell is called well, while every replica that serves says that orders are held up")
	}
}

func TestAHaltedCellBlamesNothingButItsHalt(t *testing.T) {
	status := onceclient.Status{Role: "leader", Halt: "fenced", Holdups: []onceclient.Holdup{{Waiting: 70}, {System: "cabinet", Waiting: 1, OneCall: true}}}
	got := survey.Diagnose(pharmacy.Definition, []survey.Report{{Node: config.Node{Name: "a1", Cell: "a"}, Status: status}}, "a")
	if want := "a1 says that cell a is halted: fenced"; fmt.Sprint(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
