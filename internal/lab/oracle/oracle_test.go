package oracle

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/sim"
)

var (
	rules  = pharmacysim.Workload.App.Rules
	played = sync.OnceValue(func() sim.Result { return sim.Run(pharmacysim.Workload, 1, nil) })
)

func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, "serve") {
		m.Run()
	} else if err := Serve(Local(rules), os.Stdin, os.Stdout); err != nil {
		panic(err)
	}
}

func TestABuildAgreesWithItselfInAnotherProcess(t *testing.T) {
	result := played()
	if Hold(&result, Local(rules), Command(os.Args[0], "serve")); result.Err != nil {
		t.Fatal(result.Err)
	}
	facts, _ := Local(rules)(Question{Logs: result.Logs, Seed: result.Seed})
	if agreed := result.Reached["oracle: facts agreed"]; agreed != len(facts) {
		t.Errorf("%d facts of %d were compared", agreed, len(facts))
	}
	for about, text := range map[string]string{"vote": "cabinet", "receipt": "Created:true", "its record": "dispensed", "slot ": "dispensed", "value of ": "", "task in flight ": ""} {
		if !slices.ContainsFunc(facts, func(f Fact) bool { return strings.HasPrefix(f.About, about) && bytes.Contains(f.Value, []byte(text)) }) {
			t.Errorf("no fact about %q has %q", about, text)
		}
	}
}

// forgetfulRules can't plan a request that they have seen before, as after a restore.
type forgetfulRules struct {
	engine.Rules
	seen map[string]bool
}

func (r forgetfulRules) Start(request []byte) (engine.Program, error) {
	if r.seen[string(request)] {
		return r.Rules.Start(nil)
	}
	r.seen[string(request)] = true
	return r.Rules.Start(request)
}

func TestADifferenceFailsTheSeed(t *testing.T) {
	result := played()
	result.Reached = sim.Counts{}
	other := func(q Question) ([]Fact, error) { return Local(forgetfulRules{rules, map[string]bool{}})(q) }
	if Hold(&result, other, Local(rules)); result.Err == nil || !strings.Contains(result.Err.Error(), "only this build says") {
		t.Errorf("got %v", result.Err)
	}
}

func TestBuildsThatBothFailDoNotAgree(t *testing.T) {
	result := sim.Result{Reached: sim.Counts{}, Logs: []sim.Log{{Cell: "a", Entries: [][]byte{[]byte("no entry")}}}}
	if Hold(&result, Local(rules), Local(rules)); result.Err == nil {
		t.Error("the seed passed")
	}
}
