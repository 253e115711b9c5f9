package once_test

import (
	"fmt"
	"log/slog"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

func TestOneTenantsFaultsDoNotHaltTheCell(t *testing.T) {
	c := start(t, once.App[transfer]{
		Calls: []once.AnyCall{debit},
		Run: func(t *once.Task, r transfer) error {
			if _, err := debit.Do(t, posting{r.From, r.Cents}); err != nil {
				return err
			}
			t.Note("each", 100/r.Cents)
			return nil
		},
	})
	settings := &wire.Settings{WindowMs: hourMS, DeadlineMs: hourMS, RetentionMs: 9 * hourMS, MaxInFlight: 32768, CallTicks: 100}
	c.commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}}})
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	var admits, replies []*wire.Command
	for i := range 2048 {
		admits = append(admits, &wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: "t", Id: fmt.Sprint(i), Request: []byte(`{"Cents":0}`)}}})
	}
	c.apply(&wire.Entry{}, admits...)
	for range 8 { // The calls go out some hundreds at a time.
		replies = nil
		for _, vote := range c.engine.Epoch("bank").Stream() {
			replies = append(replies, &wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: vote.Call, Body: []byte(yes)}}})
		}
		c.apply(&wire.Entry{}, replies...)
	}
	if halt := c.engine.Halt(); halt != "" {
		t.Fatalf("after %d faults of one tenant, the cell is halted: %s", c.engine.OpenIncidents(), halt)
	}
	c.commit(&wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: "other", Id: "1", Request: []byte(`{"Cents":5}`)}}})
	for _, vote := range c.engine.Epoch("bank").Stream()[len(replies):] {
		c.commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: vote.Call, Body: []byte(yes)}}})
	}
	record := &wire.Task{}
	if record.UnmarshalVT(c.engine.Record("other", "1")) != nil || record.Result != "done" {
		t.Errorf("another tenant's task is %q", record.Result)
	}
}

// cellWithAVoidedFault has rules that start two calls, and panic for a transfer of 13 cents.
// Task 2 panics with its first call out and its second waiting. A shim that stops then says
// that it never forwarded the first, so the task may fail again.
func cellWithAVoidedFault(t *testing.T, secondSystemIsAway bool) *cell[transfer] {
	card, ledger := once.NewCall[posting, verdict]("card"), once.NewCall[posting, verdict]("ledger")
	c := start(t, once.App[transfer]{
		Calls: []once.AnyCall{card, ledger},
		Plan:  func(p *once.Plan, r transfer) { ledger.InOrder(p, r.To) },
		Run: func(t *once.Task, r transfer) error {
			card.Start(t, posting{r.From, r.Cents})
			ledger.Start(t, posting{r.To, r.Cents})
			if r.Cents == 13 {
				panic("oops")
			}
			return nil
		},
	})
	c.commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "ledger", Number: 2, Nonce: 2}}})
	c.submit("1", transfer{"a", "shop", 5})
	if secondSystemIsAway {
		c.commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "ledger", Number: 2, Nonce: 2}}})
	}
	c.submit("2", transfer{"b", "shop", 13})
	c.commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "card", Number: 1, Nonce: 1, Forwarded: new(uint64(1))}}})
	c.reply("1", card, yes)
	if !secondSystemIsAway {
		c.reply("1", ledger, yes)
		c.want("1", "done")
	}
	return c
}

func TestATaskWithAFaultFailsOnceItsOnlyCallProvesVoid(t *testing.T) {
	for _, secondSystemIsAway := range []bool{false, true} {
		c := cellWithAVoidedFault(t, secondSystemIsAway)
		if record := c.record("2"); record.Result != engine.Failed || record.Reason != engine.ReasonFault {
			t.Errorf("the task is %q, for the reason %q", record.Result, record.Reason)
		}
		c.wait(hourMS)
	}
}
