// Copy to: once

package once_test

import (
	"encoding/json"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

// In the lost time the tenant arrives in cell b, a task there commits, and a move back copies its change.
func TestAChangeThatAnUnfinishedMoveCopiedIsNotMadeAgainByAReplay(t *testing.T) {
	app := once.App[transfer]{
		Calls: []once.AnyCall{debit, credit},
		Plan: func(p *once.Plan, r transfer) {
			balance.Claim(p, r.From)
			balance.Claim(p, r.To)
		},
		Run:      moveMoney,
		Recovery: once.Recovery{Rebuild: func(string, json.RawMessage, time.Time) any { return transfer{"x", "y", 5} }},
	}
	page := func(from *cell[transfer]) *wire.MoveStep {
		return copyOf(from.engine.View(from.disk).Fill(from.engine.BlankPage("t", 0, nil, 0)))
	}
	a, b := startAs(t, "a", app), startAs(t, "b", app)
	move(a, b, func() {})
	b.submit("1", transfer{"x", "y", 5})
	b.reply("1", debit, yes)
	b.step(&wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: &wire.Move{Tenant: "t", Version: 2, From: "b", To: "a"}}})
	a.step(page(b))

	b = startAs(t, "b", app)
	run, home := &wire.Replay{Run: 1}, a.engine.Moved()[0]
	b.commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: run, Homes: []*wire.Home{home}}}})
	b.step(page(a))
	b.step(&wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: home}})
	line := &wire.Evidence{Call: "b:1:t:1:bank.debit:1", Replies: [][]byte{[]byte(yes)}, Request: []byte(`{}`)}
	b.commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: run, Traces: []*wire.Trace{{Attempts: []*wire.Evidence{line}}}}}})
	reading, _ := b.engine.Read("t", engine.Claim{State: "balance", Key: "y"}, b.engine.LastPosition())
	if value, err := reading.Value(); string(value) != "5" || err != nil {
		t.Errorf("one transfer of 5 has left a balance of %q (%v)", value, err)
	}
}
