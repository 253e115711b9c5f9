package once_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

var (
	enquiry  = once.NewCall[posting, verdict]("bank.enquiry", once.ReadOnly)
	dispatch = once.NewCall[posting, verdict]("post")
)

func (c *cell[R]) closeEpoch(system string) {
	epoch := c.engine.Epoch(system)
	c.commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: system, Number: epoch.Number, Nonce: epoch.Nonce}}})
}

func (c *cell[R]) openEpoch(system string) {
	next := c.engine.Epoch(system).Number + 1
	c.commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: system, Number: next, Nonce: next, Ordered: true}}})
}

func TestAStartedCallLeavesOnceTheRulesDropTheCallThatHeldItBack(t *testing.T) {
	c := start(t, once.App[transfer]{Calls: []once.AnyCall{debit, dispatch}, Run: func(t *once.Task, _ transfer) error {
		dispatch.Expect(t, true)
		debit.Start(t, posting{"a", 1})
		dispatch.Expect(t, false)
		return nil
	}})
	c.closeEpoch("post")
	c.submit("1", transfer{})
	c.wantSent("bank", `{"Account":"a","Cents":1}`)
	c.reply("1", debit, yes)
	c.want("1", "done")
}

func TestAStartedCallLeavesOnceAVoidedCallBesideItProvesPerformed(t *testing.T) {
	c := start(t, once.App[transfer]{Calls: []once.AnyCall{debit, dispatch}, Run: func(t *once.Task, _ transfer) error {
		debit.Start(t, posting{"a", 1})
		dispatch.Start(t, posting{"a", 2})
		return nil
	}})
	c.submit("1", transfer{})
	c.closeEpoch("bank")
	c.closeEpoch("post")
	for _, call := range []once.AnyCall{debit, dispatch} {
		void := &wire.Reply{Call: engine.AttemptID(c.record("1"), call.Name(), 1)}
		c.commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: void}}})
	}
	c.openEpoch("post")
	c.wantSent("post")
	c.neverRestarts = true
	c.reply("1", debit, `{"ok":"unreadable"}`)
	c.wantSent("post", `{"Account":"a","Cents":2}`)
}

func TestACallThatWasHandedBackIsMadeAgainOnceAReadBehindItIsGivenUp(t *testing.T) {
	c := start(t, once.App[transfer]{
		Calls: []once.AnyCall{enquiry, debit},
		Plan: func(p *once.Plan, r transfer) {
			enquiry.InOrder(p, r.From)
			debit.InOrder(p, r.From)
		},
		Run: func(t *once.Task, r transfer) error {
			call := debit
			if r.Cents == 0 {
				call = enquiry
			}
			_, err := call.Do(t, posting{r.From, r.Cents})
			return err
		},
	})
	c.submit("pay", transfer{From: "a", Cents: 1})
	c.submit("ask", transfer{From: "a"})
	late := &wire.Unsent{System: "bank", Nonce: 1, Number: 1, Call: engine.AttemptID(c.record("pay"), debit.Name(), 1), Late: true}
	c.commit(&wire.Command{Kind: &wire.Command_Unsent{Unsent: late}})
	garbled := &wire.BadReply{Call: engine.AttemptID(c.record("ask"), enquiry.Name(), 1)}
	c.commit(&wire.Command{Kind: &wire.Command_BadReply{BadReply: garbled}})
	c.wait(1)
	c.want("ask", "failed: bank_unavailable")
	c.wantSent("bank", `{"Account":"a","Cents":1}`, `{"Account":"a","Cents":0}`, `{"Account":"a","Cents":1}`)
}

// The second task is screened first, and so becomes the bank's probe. But the first is ahead of it at the bank.
func TestAProbeWithTwoCallsToItsSystemMakesWayForTheTaskAheadOfIt(t *testing.T) {
	c := start(t, once.App[transfer]{
		Calls: []once.AnyCall{screen, dispatch, debit, credit},
		Plan: func(p *once.Plan, r transfer) {
			balance.Claim(p, r.To)
			debit.InOrder(p, r.From)
		},
		Run: func(t *once.Task, r transfer) error {
			balance.Set(t, r.To, r.Cents)
			debit.Expect(t, true)
			_, _ = screen.Do(t, r)
			_, _ = dispatch.Do(t, posting{r.To, r.Cents})
			_, _ = debit.Do(t, posting{r.From, -r.Cents})
			_, err := credit.Do(t, posting{r.To, r.Cents})
			return err
		},
	})
	c.closeEpoch("bank")
	c.openEpoch("bank")
	c.submit("1", transfer{"a", "b", 1})
	c.submit("2", transfer{"a", "c", 2})
	c.reply("2", screen, yes)
	c.reply("2", dispatch, yes)
	c.reply("1", screen, yes)
	c.wantSent("post", `{"Account":"c","Cents":2}`)
	for range 2 * c.engine.Settings().CallTicks {
		c.wait(100)
	}
	c.wantSent("post", `{"Account":"c","Cents":2}`, `{"Account":"b","Cents":1}`)
}
