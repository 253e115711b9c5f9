package once_test

import (
	"encoding/json"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

// replay fences the cell as if it had been restored from old disks, shows it that these calls of
// task 1 were performed, lifts the fence, and opens the systems again.
func (c *cell[R]) replay(performed ...once.AnyCall) {
	lost := &wire.Testimony{Witness: "shim", System: "bank", Epoch: 50, Point: &wire.Point{Cell: "a", Stretch: 99, Index: 150, Position: 70}}
	c.commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: lost}})
	run, trace := &wire.Replay{Run: 1}, &wire.Trace{}
	c.commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: run}}})
	for _, call := range performed {
		trace.Attempts = append(trace.Attempts, &wire.Evidence{Call: "a:1:t:1:" + call.Name() + ":1", Replies: [][]byte{[]byte(yes)}, Request: []byte(`{}`)})
	}
	if len(performed) > 0 {
		c.commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: run, Traces: []*wire.Trace{trace}}}})
		run.Pages++
	}
	c.commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 2, Kind: &wire.Act_Unfence{Unfence: &wire.Fence{LostAtMs: 1, Replay: run}}}}})
	for _, system := range engine.Systems(c.rules) {
		open := &wire.OpenEpoch{System: system, Number: c.engine.Epoch(system).Number + 1, Nonce: 2, Ordered: true}
		c.commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
	}
}

func sideBySide(t *testing.T) *cell[transfer] {
	c := bank(t, func(t *once.Task, r transfer) error {
		debit.Start(t, posting{r.From, -r.Cents})
		credit.Start(t, posting{r.To, r.Cents})
		return nil
	})
	c.submit("1", transfer{"a", "b", 5})
	return c
}

// Its client may have been told, in the lost history, that it had failed.
func TestARestoredTaskFailsIfNoneOfItsSideBySideCallsWasMade(t *testing.T) {
	c := sideBySide(t)
	c.replay()
	c.want("1", "failed: fenced")
	c.wantSent("bank")
}

func TestARestoredTaskGoesOnIfOneOfItsSideBySideCallsWasMade(t *testing.T) {
	c := sideBySide(t)
	c.replay(credit)
	c.wantSent("bank", `{"Account":"a","Cents":-5}`)
}

func TestATaskWhoseRulesDoNotReachItsLoggedCallIsAnIncidentAndIsNotRejected(t *testing.T) {
	spent := once.NewHistory[int]("spent")
	c := start(t, once.App[transfer]{
		Calls: []once.AnyCall{debit},
		Plan:  func(p *once.Plan, r transfer) { spent.Claim(p, r.From, "") },
		Run:   func(*once.Task, transfer) error { return once.Reject("no_funds") },
		Amend: func(incident *once.Incident, r transfer) { spent.Amend(incident, r.From, "", 1) },
		Recovery: once.Recovery{
			Rebuild: func(string, json.RawMessage, time.Time) any { return transfer{"a", "b", 5} },
		},
	})
	c.replay(debit)
	c.want("1", "unexplained: no_funds")
	reading, _ := c.engine.Read("t", engine.Claim{State: "spent", Key: "a", History: true}, c.engine.LastPosition())
	if entries, err := c.engine.Value(reading), c.engine.Err(); len(entries) == 0 || c.engine.OpenIncidents() != 1 {
		t.Errorf("the history is %q (%v), and the incidents are %v", entries, err, c.engine.Incidents())
	}
}

func TestATaskWhoseRulesLeaveOutALoggedCallStillMakesALaterOneToThatSystem(t *testing.T) {
	c := start(t, once.App[transfer]{
		Calls: []once.AnyCall{debit, credit},
		Run: func(t *once.Task, r transfer) error {
			credit.Start(t, posting{r.To, r.Cents})
			return nil
		},
		Recovery: once.Recovery{
			Rebuild: func(string, json.RawMessage, time.Time) any { return transfer{"a", "b", 5} },
		},
	})
	c.replay(debit, credit)
	c.want("1", "done")
	c.wantSent("bank")
	if incidents := c.engine.Incidents(); len(incidents) != 1 || incidents[0].Kind != engine.Unexplained {
		t.Errorf("the incidents are %v", incidents)
	}
}

func TestAForgottenTaskThatCannotBeRebuiltIsAnIncidentAndKeepsItsID(t *testing.T) {
	c := bank(t, debiting().Run)
	c.replay(debit)
	if c.submit("1", transfer{"a", "b", 5}) != engine.Taken || c.engine.OpenIncidents() != 1 {
		t.Errorf("a resend was not refused, or the incidents are %v", c.engine.Incidents())
	}
}

func TestATaskThatEndsAsUnexplainedKeepsNoChangeThatItsRejectionWouldDrop(t *testing.T) {
	c := start(t, once.App[transfer]{
		Calls: []once.AnyCall{debit},
		Plan:  func(p *once.Plan, r transfer) { balance.Claim(p, r.To) },
		Run: func(t *once.Task, r transfer) error {
			balance.Set(t, r.To, r.Cents)
			return once.Reject("no_funds")
		},
		Recovery: once.Recovery{
			Rebuild: func(string, json.RawMessage, time.Time) any { return transfer{"a", "b", 5} },
		},
	})
	c.replay(debit)
	c.want("1", "unexplained: no_funds")
	reading, _ := c.engine.Read("t", engine.Claim{State: "balance", Key: "b"}, c.engine.LastPosition())
	if value, err := c.engine.Value(reading), c.engine.Err(); len(value) > 0 || err != nil {
		t.Errorf("the balance is %q (%v)", value, err)
	}
}

func TestARestoredTaskThatHadCommittedIsNotFailedAndMakesOnlyTheCallThatTheLogLacks(t *testing.T) {
	for name, performed := range map[string][]once.AnyCall{"made": {notify}, "not made": nil} {
		t.Run(name, func(t *testing.T) {
			c := startWithMailAway(t, mailing)
			c.submit("1", transfer{"a", "b", 5})
			c.ticks(10)
			c.replay(performed...)
			if c.ticks(1); performed == nil {
				c.wantSent("mail", `{"Account":"b","Cents":5}`)
				c.want("1", "pending")
			} else {
				c.wantSent("mail")
				c.want("1", "done")
			}
			c.submit("2", transfer{"a", "b", 1})
			c.wantNotes("2", `"before":5`)
		})
	}
}
