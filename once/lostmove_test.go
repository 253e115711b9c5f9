package once_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

var payouts = once.NewHistory[int]("payouts")

// ledger notes what it finds of a payee before it pays. It uses a plain value only for an amount above 0.
var ledger = once.App[transfer]{
	Calls: []once.AnyCall{debit, credit},
	Plan: func(p *once.Plan, r transfer) {
		if payouts.Claim(p, r.To, ""); r.Cents > 0 {
			balance.Claim(p, r.To)
		}
	},
	Run: func(t *once.Task, r transfer) error {
		earlier, err := payouts.Recent(t, r.To)
		if err != nil {
			return err
		}
		t.Note("earlier", len(earlier))
		if payouts.Add(t, r.To, "", 1); r.Cents > 0 {
			before, err := balance.Get(t, r.To)
			if err != nil {
				return err
			}
			t.Note("before", before)
			balance.Set(t, r.To, before+r.Cents)
		}
		if _, err := debit.Do(t, posting{r.To, r.Cents}); err != nil {
			return err
		}
		t.Commit()
		credit.Start(t, posting{r.To, r.Cents})
		return nil
	},
	Recovery: once.Recovery{Rebuild: func(_ string, request json.RawMessage, _ time.Time) any {
		var logged posting
		_ = json.Unmarshal(request, &logged)
		return transfer{"x", logged.Account, logged.Cents}
	}},
}

// pay answers those calls of a new task, and returns what the bank's log has of it.
func pay(c *cell[transfer], id string, r transfer, calls ...once.AnyCall) *wire.Trace {
	c.submit(id, r)
	trace := &wire.Trace{}
	for _, call := range calls {
		request, _ := json.Marshal(posting{r.To, r.Cents})
		trace.Attempts = append(trace.Attempts, &wire.Evidence{Call: engine.AttemptID(c.record(id), call.Name(), 1), Request: request, Replies: [][]byte{[]byte(yes)}})
		c.reply(id, call, yes)
	}
	return trace
}

func firstPage(from *cell[transfer]) *wire.MoveStep {
	return copyOf(from.engine.View(from.disk).Fill(from.engine.BlankPage("t", 0, nil, 0, nil)))
}

// loseAmidAMoveBack copies a page from b to a. It returns b on empty disks, with the tenant copied again and the traces replayed.
func loseAmidAMoveBack(a, b *cell[transfer], traces ...*wire.Trace) *cell[transfer] {
	back := &wire.Move{Tenant: "t", Version: b.engine.Moves("t") + 1, From: "b", To: "a"}
	b.step(&wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: back}})
	a.step(firstPage(b))
	a.step(&wire.MoveStep{Kind: &wire.MoveStep_Undo{Undo: back}})

	b = startAs(b.t, "b", ledger)
	copyAgainAndReplay(a, b, traces...)
	return b
}

func (c *cell[R]) beginReplay(home *wire.Home) {
	c.commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: &wire.Replay{Run: 1}, Homes: []*wire.Home{home}}}})
}

func copyAgainAndReplay(a, b *cell[transfer], traces ...*wire.Trace) {
	run, home := &wire.Replay{Run: 1}, a.engine.Moved()[0]
	b.beginReplay(home)
	b.step(firstPage(a))
	b.step(&wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: home}})
	b.commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: run, Traces: traces}}})
	b.commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 2, Kind: &wire.Act_Unfence{Unfence: &wire.Fence{LostAtMs: 1, Replay: &wire.Replay{Run: 1, Pages: 1}}}}}})
	open := &wire.OpenEpoch{System: "bank", Number: b.engine.Epoch("bank").Number + 1, Nonce: 2, Ordered: true}
	b.commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
}

func TestAChangeThatAnUnfinishedMoveCopiedIsMadeOnceByAReplay(t *testing.T) {
	for _, movesBefore := range []int{0, 2, 4} {
		t.Run(fmt.Sprint(movesBefore, " moves before"), func(t *testing.T) {
			a, b := startAs(t, "a", ledger), startAs(t, "b", ledger)
			for range movesBefore / 2 {
				move(a, b, func() {})
				move(b, a, func() {})
			}
			pay(a, "handed-over", transfer{"x", "y", 100}, debit, credit)
			move(a, b, func() {})
			b = loseAmidAMoveBack(a, b,
				pay(b, "unfinished", transfer{"x", "y", 5}, debit),
				pay(b, "ended", transfer{"x", "y", 20}, debit, credit),
				pay(b, "opens", transfer{"x", "z", 7}, debit))
			b.wantNotes("unfinished", `"earlier":1,"before":100`)
			b.wantNotes("ended", `"earlier":2,"before":105`)
			b.wantNotes("opens", `"earlier":0,"before":0`)
			b.submit("next", transfer{"x", "y", 1})
			b.wantNotes("next", `"earlier":3,"before":125`)
		})
	}
}

func TestAReplayedTaskOverlooksALaterEntryThatAnUnfinishedMoveCopied(t *testing.T) {
	a, b := startAs(t, "a", ledger), startAs(t, "b", ledger)
	move(a, b, func() {})
	b = loseAmidAMoveBack(a, b, pay(b, "unfinished", transfer{"x", "y", 0}, debit), pay(b, "ended", transfer{"x", "y", 0}, debit, credit))
	b.wantNotes("unfinished", `"earlier":0`)
	b.submit("next", transfer{"x", "y", 0})
	b.wantNotes("next", `"earlier":2`)
}

func TestAChangeThatARestoredSourceHadMadeIsNotMadeAgainByARestoredDestination(t *testing.T) {
	a, b := startAs(t, "a", ledger), startAs(t, "b", ledger)
	trace := pay(a, "unfinished", transfer{"x", "y", 5}, debit)
	a.commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: &wire.Testimony{Witness: "shim", Point: &wire.Point{Cell: "a", Stretch: 99, Index: 150}}}})
	a.beginReplay(&wire.Home{Tenant: "t", Cell: "b", Version: 1, From: "a", Arrived: 1})
	copyAgainAndReplay(a, b, trace)
	b.submit("next", transfer{"x", "y", 1})
	b.wantNotes("next", `"earlier":1,"before":5`)
}

func TestAResendDoesNotFailOnceALogShowsACallThatIsNotSaidToFollowAnother(t *testing.T) {
	c := startAs(t, "a", ledger)
	c.commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "bank", Nonce: c.engine.Epoch("bank").Nonce}}})
	c.submit("resent", transfer{"x", "y", 5})
	request, _ := json.Marshal(posting{"y", 5})
	forgotten := engine.AttemptID(&wire.Task{Cell: "a", Position: 77, Tenant: "t", Id: "resent"}, credit.Name(), 1)
	c.commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: &wire.Evidence{Call: forgotten, Request: request, Replies: [][]byte{[]byte(yes)}}}})
	if result := c.record("resent").Result; result != engine.Unexplained {
		t.Errorf("the bank has credited it, and its result is %q", result)
	}
}
