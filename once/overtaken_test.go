package once_test

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

// To make the other call would leave the task no choice but to make this one out of order.
func TestATaskFailsIfOneOfItsSideBySideCallsWasOvertaken(t *testing.T) {
	for name, later := range map[string]struct {
		transfer
		call once.AnyCall
	}{"the first": {transfer{"a", "c", 7}, debit}, "the second": {transfer{"c", "b", 7}, credit}} {
		t.Run(name, func(t *testing.T) {
			c := bank(t, func(t *once.Task, r transfer) error {
				debit.Start(t, posting{r.From, -r.Cents})
				credit.Start(t, posting{r.To, r.Cents})
				return nil
			})
			c.submit("1", transfer{"a", "b", 5})
			c.submit("2", later.transfer)
			c.commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "bank", Number: 1, Nonce: 1}}})
			c.reply("2", later.call, yes)
			c.commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "bank", Number: 2, Nonce: 2, Ordered: true}}})
			void := func(call once.AnyCall) *wire.Command {
				reply := &wire.Reply{Call: engine.AttemptID(c.record("1"), call.Name(), 1)}
				return &wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: reply}}}
			}
			c.apply(&wire.Entry{}, void(debit), void(credit))
			c.wait(1)
			c.wantSent("bank")
			c.want("1", "failed: bank_unavailable")
		})
	}
}

// Were one handed back and the other sent, the task could neither fail nor keep its place in the lane.
func TestNeitherOfTwoSideBySideCallsCarriesADeadline(t *testing.T) {
	c := bank(t, func(t *once.Task, r transfer) error {
		debit.Start(t, posting{r.From, -r.Cents})
		credit.Start(t, posting{r.To, r.Cents})
		return nil
	})
	c.submit("1", transfer{"a", "b", 5})
	if votes := c.engine.Epoch("bank").Stream(); len(votes) != 2 || votes[0].DeadlineMs != 0 || votes[1].DeadlineMs != 0 {
		t.Errorf("the votes are %v", votes)
	}
}

func TestATaskFailsIfItsSideBySideCallsAreHeldUpForAWholeDeadline(t *testing.T) {
	c := bank(t, func(t *once.Task, r transfer) error {
		debit.Start(t, posting{r.From, -r.Cents})
		credit.Start(t, posting{r.To, r.Cents})
		return nil
	})
	c.submit("1", transfer{"a", "b", 5})
	staleMS := c.engine.NowMS() + c.engine.Settings().DeadlineMs
	if votes := c.engine.Epoch("bank").Stream(); votes[0].StaleMs != staleMS || votes[1].StaleMs != staleMS {
		t.Fatalf("the votes are %v, and are not stale at %d", votes, staleMS)
	}
	c.wait(hourMS)
	closing := &wire.CloseEpoch{System: "bank", Number: 1, Nonce: 1, Forwarded: new(uint64(0)), Draining: true}
	c.commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: closing}})
	c.want("1", "failed: deadline")
}

// Each task could fail now. But its credit may be sent before the answer comes, and an overtaken debit would then have to be made out of order.
func TestALaneIsAskedAboutInTurnIfItsTasksHaveAnotherCallToSend(t *testing.T) {
	c := bank(t, func(t *once.Task, r transfer) error {
		if r.From == "a" {
			debit.Start(t, posting{r.From, -r.Cents})
		}
		credit.Start(t, posting{r.To, r.Cents})
		return nil
	})
	reopen := func(number uint64, settle bool) {
		c.commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{
			System: "bank", Number: number, Nonce: number, Ordered: true, Settle: settle,
		}}})
	}
	c.submit("holds the credits", transfer{"c", "b", 5})
	reopen(2, false)
	for n := range 20 {
		c.submit(fmt.Sprint(n), transfer{"a", "b", 5})
	}
	reopen(3, true)
	c.reply("19", debit, "")
	votes := c.engine.Epoch("bank").Stream()
	if last := votes[len(votes)-1].Call; last != engine.AttemptID(c.record("18"), debit.Name(), 1) {
		t.Errorf("the last question is about %s", last)
	}
}
