package ends_test

import (
	"math"
	"testing"

	"larchfield.example/unidose/internal/core/engine/ends"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

func TestFailingNeedsMostOfTheLatestEndsAndOverlooksCancellations(t *testing.T) {
	state := &wire.EngineState{NowMs: 100_000}
	tally := ends.New(state)
	tally.Add("h1", "dispensed", "")
	tally.Add("h1", planning.Failed, "deadline")
	if tally.Add("h2", planning.Failed, planning.ReasonCancelled); tally.Failing(math.MaxInt64).Failed > 0 {
		t.Error("one failure in two ends is failing")
	}
	tally.Add("h1", planning.Failed, "blocked")
	if got := tally.Failing(math.MaxInt64); got != (ends.Failing{Failed: 2, Ended: 3, Reason: "blocked"}) {
		t.Errorf("it is %+v", got)
	}
	if totals := tally.Totals(); totals.Done != 1 || totals.Failed != 2 || totals.Cancelled != 1 {
		t.Errorf("the totals are %v", totals)
	}
	state.NowMs += 60_000
	if tally.Failing(math.MaxInt64).Failed > 0 || tally.Failing(101_000).Failed != 2 {
		t.Error("failures should be remembered only while a task from just after them waits")
	}
}

func TestARestartForgetsWhoseTaskFailedButNotWhen(t *testing.T) {
	state := &wire.EngineState{NowMs: 5000}
	before := ends.New(state)
	before.Add("h1", planning.Failed, "deadline")
	after := ends.New(state)
	if got := after.FailuresAfter(4999); len(got.LatestMS) > 0 || got.UnknownMS != 5000 {
		t.Errorf("a restart knows %+v", got)
	}
	after.Succeed(&before)
	if after.FailuresAfter(4999).LatestMS["h1"] != 5000 || len(after.FailuresAfter(5000).LatestMS) > 0 {
		t.Errorf("a raise knows %+v", after.FailuresAfter(4999))
	}
}
