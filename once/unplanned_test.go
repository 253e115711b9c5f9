package once_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

// withoutPlanFor returns a build whose Plan panics for a transfer of so many cents.
func withoutPlanFor(cents int64, app once.App[transfer]) once.App[transfer] {
	plan := app.Plan
	app.Plan = func(p *once.Plan, r transfer) {
		if plan != nil {
			plan(p, r)
		}
		_ = 1 / (r.Cents - cents)
	}
	return app
}

func TestARecordThatANewBuildCannotPlanKeepsItsIDTakesProofAndExpires(t *testing.T) {
	c := start(t, debiting(debit))
	c.submit("1", transfer{"a", "b", 13})
	c.reply("1", debit, yes)
	c.upgrade(withoutPlanFor(13, debiting(debit)))
	if refusal := c.submit("1", transfer{"a", "b", 5}); refusal != engine.Taken {
		t.Errorf("another request under its id met the refusal %v", refusal)
	}
	call := engine.AttemptID(c.record("1"), debit.Name(), 1)
	for incidents, reply := range []string{yes, no} {
		c.commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: &wire.Evidence{Call: call, Replies: [][]byte{[]byte(reply)}}}})
		if c.engine.OpenIncidents() != incidents {
			t.Errorf("after the proof %s, the incidents are %v", reply, c.engine.Incidents())
		}
	}
	if c.wait(10 * hourMS); c.engine.Record("t", "1") != nil {
		t.Error("the record has not expired")
	}
}

func TestSuchARecordMovesOnlyOnceItCanNoLongerCount(t *testing.T) {
	app := withoutPlanFor(13, debiting(debit))
	a, b := start(t, debiting(debit)), startAs(t, "b", app)
	a.submit("1", transfer{"a", "b", 13})
	a.reply("1", debit, yes)
	a.upgrade(app)
	a.step(&wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: &wire.Move{Tenant: "t", Version: 1, From: "a", To: "b"}}})
	page := a.engine.View(a.disk).Fill(a.engine.BlankPage("t", 0, nil, 0, nil))
	if refusal := b.step(copyOf(page)); page.Unplanned != "1" || refusal == engine.Accepted {
		t.Errorf("the page %v met the refusal %v", page, refusal)
	}
	a.wait(3 * hourMS)
	b.wait(3 * hourMS)
	move(a, b, func() {})
	b.want("1", "done")
}

func TestAParkedTaskThatANewBuildCannotPlanWaitsToBeMendedAndHoldsUpNoOther(t *testing.T) {
	c := startWithMailAway(t, mailing)
	c.submit("1", transfer{"a", "b", 13})
	c.submit("2", transfer{"a", "b", 5})
	c.ticks(10)
	c.upgrade(withoutPlanFor(13, mailing))
	c.bringMailBack()
	c.wantSent("mail", `{"Account":"b","Cents":5}`)
	c.reply("2", notify, yes)
	c.want("2", "done")
	c.want("1", "pending")

	c.upgrade(mailing)
	c.commit(&wire.Command{Kind: &wire.Command_Closure{Closure: &wire.Closure{Call: c.engine.Incidents()[0].Call}}})
	c.reply("1", notify, yes)
	c.want("1", "done")
}

// A refusal as malformed would say that nothing was admitted, and its sender might use another id.
func TestTheResendOfSuchARequestIsStillKnown(t *testing.T) {
	c := start(t, debiting(debit))
	c.submit("1", transfer{"a", "b", 13})
	c.reply("1", debit, yes)
	c.upgrade(withoutPlanFor(13, debiting(debit)))
	same, other, fresh := c.submit("1", transfer{"a", "b", 13}), c.submit("1", transfer{"a", "c", 13}), c.submit("2", transfer{"a", "b", 13})
	if same != engine.Accepted || other != engine.Taken || fresh != engine.Malformed {
		t.Errorf("the resend met the refusal %v, another under its id %v, and one under a new id %v", same, other, fresh)
	}
	c.wantSent("bank", `{"Account":"a","Cents":13}`)
}
