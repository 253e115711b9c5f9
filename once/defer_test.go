package once_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine/subjects"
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

func TestAStopReachesATaskWhoseOnlyCallCouldBeDeferred(t *testing.T) {
	type terms struct{ Stopped bool }
	mandates := once.NewDocket[terms, int]("mandates", once.DocketRules[terms]{
		Merge: func(into once.Filed[terms], _ *terms) error {
			into.Terms.Stopped = true
			return nil
		},
		Judge: func(f once.Filed[terms]) once.Standing { return once.Standing{Stopped: f.Terms.Stopped} },
	})
	sent := once.NewHistory[int]("sent")
	for name, stop := range map[string]*wire.Revise{
		"docket":  {State: "+mandates"},
		"cut-off": {State: subjects.Table, Change: wire.Marshal(&wire.SubjectChange{CutOff: "closed"})},
	} {
		t.Run(name, func(t *testing.T) {
			now, app := time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC), mailing
			app.Dockets, app.Subjects.Histories = []once.AnyDocket{mandates}, []once.AnyTable{sent}
			app.Plan = func(p *once.Plan, r transfer) {
				mailing.Plan(p, r)
				p.About(r.From)
				if p.Dated(now); name == "docket" {
					mandates.Claim(p, r.From)
				} else {
					sent.Claim(p, r.From, "")
				}
			}
			c := startWithMailAway(t, app)
			c.submit("1", transfer{"a", "b", 5})
			c.ticks(10)
			stop.Tenant, stop.Key, stop.DatedNs = "t", "a", now.Add(time.Second).UnixNano()
			c.commit(&wire.Command{Kind: &wire.Command_Revise{Revise: stop}})
			c.bringMailBack()
			c.want("1", "failed: cancelled")
			c.wantSent("mail")
		})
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
