package once_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

var notify = once.NewCall[posting, verdict]("mail", once.Deferrable)

// mailing makes no call but the one that can be deferred.
var mailing = once.App[transfer]{
	Calls: []once.AnyCall{notify},
	Plan:  func(p *once.Plan, r transfer) { balance.Claim(p, r.To) },
	Run: func(t *once.Task, r transfer) error {
		before, err := balance.Get(t, r.To)
		t.Note("before", before)
		balance.Set(t, r.To, before+r.Cents)
		t.Commit()
		notify.Start(t, posting{r.To, r.Cents})
		return err
	},
}

func startWithMailAway(t *testing.T, app once.App[transfer]) *cell[transfer] {
	c := start(t, app)
	settings := &wire.Settings{WindowMs: hourMS, DeadlineMs: 30_000, RetentionMs: 9 * hourMS, MaxInFlight: 100, CallTicks: 30, Deferrable: []string{"mail"}, MaxDeferred: 100}
	c.commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}}})
	c.commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "mail", Number: 1, Nonce: 1}}})
	return c
}

func (c *cell[R]) ticks(count int) {
	for range count {
		c.wait(100)
	}
}

func (c *cell[R]) bringMailBack() {
	c.commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "mail", Number: 2, Nonce: 2}}})
	c.ticks(20)
}

func TestADeferrableCallIsDeferredThoughItIsTheTasksOnlyCall(t *testing.T) {
	c := startWithMailAway(t, mailing)
	c.submit("1", transfer{"a", "b", 5})
	c.submit("2", transfer{"a", "b", 7})
	c.wantNotes("2", `"before":5`)
	c.wait(60_000)
	c.ticks(10)
	if c.engine.Parked() != 2 {
		t.Fatalf("%d tasks wait on disk", c.engine.Parked())
	}
	c.bringMailBack()
	for _, id := range []string{"1", "2"} {
		c.reply(id, notify, yes)
		c.want(id, "done")
	}
}

func TestSuchATaskMovesWithItsTenant(t *testing.T) {
	a, b := startWithMailAway(t, mailing), startAs(t, "b", mailing)
	a.submit("1", transfer{"a", "b", 5})
	a.ticks(10)
	move(a, b, func() {})
	b.ticks(1)
	b.reply("1", notify, yes)
	b.want("1", "done")
}
