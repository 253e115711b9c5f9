package engine_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/wire"
)

// An eventReader keeps its cursor as a client does.
type eventReader struct{ cursor string }

func (r *eventReader) read(c *et.Cell, limit int) (told []string, _ error) {
	all := func(*wire.TenantEvent) bool { return true }
	page, err := events.Read(c.ViewOfArchive().Entries, c.EventStanding(et.Hospital), events.ParseCursor(et.Hospital, r.cursor), limit, all)
	if err != nil {
		return nil, err
	}
	for _, event := range page.Events {
		told = append(told, event.Id+" "+cmp.Or(event.Incident.GetKind(), event.Result, "effect"))
	}
	r.cursor = page.Next.Text(et.Hospital)
	return told, nil
}

func (r *eventReader) want(t *testing.T, c *et.Cell, limit int, want ...string) {
	t.Helper()
	if got, err := r.read(c, limit); err != nil || !slices.Equal(got, want) {
		t.Fatalf("cell %s told of %q (%v), want %q", c.Cell(), got, err, want)
	}
}

func TestAReleaseIsToldOnceAndDoesNotWaitForBilling(t *testing.T) {
	c, r := et.New(t), &eventReader{}
	c.Place(c.Order("billed", "ann", "saline"), et.Priced)
	c.WantSent("cabinet", "billed")
	r.want(t, c, 9)
	c.Reply("cabinet", "billed", et.Released)
	c.Want("billed", "pending")
	r.want(t, c, 9, "billed effect")
	c.WantSent("billing", "billed")
	c.Reply("billing", "billed", et.Done)
	c.Place(c.Order("unlisted", "ann", "snakeoil"), et.Unlisted)
	c.Offer(c.Order("billed", "ann", "saline"))
	r.want(t, c, 9, "unlisted rejected")
}

func TestACursorGoesOnThereAndBackAgainWithNoRepeat(t *testing.T) {
	a, b := twoCells(t)
	eager, slow := &eventReader{}, &eventReader{}
	a.Dispense(a.Order("o1", "ann", "saline"))
	eager.want(t, a, 9, "o1 effect")
	a.Dispense(a.Order("o2", "bob", "saline"))
	slow.want(t, a, 1, "o1 effect")
	move(t, a, b)
	b.Dispense(b.Order("o3", "cy", "saline"))
	eager.want(t, b, 1, "o2 effect")
	eager.want(t, b, 9, "o3 effect")
	b.Dispense(b.Order("o4", "di", "saline"))
	move(t, b, a)
	eager.want(t, a, 9, "o4 effect")
	slow.want(t, a, 9, "o2 effect", "o3 effect", "o4 effect")
	new(eventReader).want(t, a, 9, "o1 effect", "o2 effect", "o3 effect", "o4 effect")
}

func TestAnIncidentIsToldAndMovesWithItsTenant(t *testing.T) {
	a, b := twoCells(t)
	r := &eventReader{}
	a.Dispense(a.Order("o1", "ann", "saline"))
	r.want(t, a, 9, "o1 effect")
	showLog(a, a.Call("cabinet", "o1", 1), false, et.Released, `{"released":true,"remaining":95}`)
	new(*r).want(t, a, 9, " performed_twice")
	move(t, a, b)
	r.want(t, b, 9, " performed_twice")
}

func TestACursorIsRefusedOnceEventsAfterItHaveExpired(t *testing.T) {
	a, b := twoCells(t)
	away, present := &eventReader{}, &eventReader{}
	away.want(t, a, 9)
	a.Dispense(a.Order("o1", "ann", "saline"))
	present.want(t, a, 9, "o1 effect")
	for range et.Retention/time.Hour + 24 {
		a.Tick(time.Hour)
		b.Tick(time.Hour)
		present.want(t, a, 9)
	}
	if told, err := away.read(a, 9); !errors.Is(err, events.ErrExpired) {
		t.Errorf("its own cell told of %q (%v)", told, err)
	}
	move(t, a, b)
	if told, err := away.read(b, 9); !errors.Is(err, events.ErrExpired) {
		t.Errorf("the next cell told of %q (%v)", told, err)
	}
	present.want(t, b, 9)
}

func TestACursorIsOnlyItsOwnTenantsAndOnlyWhole(t *testing.T) {
	c, r := et.New(t), &eventReader{}
	r.want(t, c, 1)
	for tenant, text := range map[string]string{"h2": r.cursor, et.Hospital: r.cursor[1:], "h3": "", "h4": "////////////////"} {
		if cursor := events.ParseCursor(tenant, text); cursor != nil {
			t.Errorf("%q is %+v for %s", text, cursor, tenant)
		}
	}
}

func TestAnEventThatALostHistoryHadCopiedIsNotSkipped(t *testing.T) {
	a, b := twoCells(t)
	restored, r := a.Backup(), &eventReader{}
	a.Place(a.Order("forgotten", "ann", "snakeoil"), et.Unlisted)
	r.want(t, a, 9, "forgotten rejected")
	begin(t, a, b)
	step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.Accepted)

	forgetAndGoOn(t, restored)
	if told, err := r.read(restored, 9); !errors.Is(err, events.ErrRestored) {
		t.Fatalf("the restored cell told of %q (%v)", told, err)
	}
	restored.Tick(10 * time.Minute)
	b.Tick(10 * time.Minute)
	restored.Dispense(restored.Order("new", "bob", "saline"))
	fresh := &eventReader{}
	fresh.want(t, restored, 9, "new effect")
	move(t, restored, b)
	fresh.want(t, b, 9, "forgotten rejected")
	r.want(t, b, 9, "new effect") // That cell has both histories' events, so it can go on.
}

func TestATaskThatEndsOtherwiseAfterARestoreMovesWithItsNewEvent(t *testing.T) {
	a, b := twoCells(t)
	a.Offer(a.Order("o1", "ann", "snakeoil"))
	a.WantSent("formulary", "o1")
	restored := a.Backup()
	a.Reply("formulary", "o1", et.Unlisted)
	begin(t, a, b)
	step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.Accepted)

	restored.Tick(time.Second)
	forgetAndGoOn(t, restored)
	restored.Tick(10 * time.Minute)
	b.Tick(10 * time.Minute)
	move(t, restored, b)
	new(eventReader).want(t, b, 9, "o1 rejected", "o1 failed")
}

func TestATaskThatARestoredSourceLetsGoOfHasItsEventWhenItsTenantReturns(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	total := func(s *wire.Settings) { s.Total = true }
	a, b, r := et.NewIn(t, "a", founding, total), et.NewIn(t, "b", founding, total), &eventReader{}
	a.Offer(a.Order("ahead", "ann", "snakeoil"))
	a.Offer(a.Order("decided", "bob", "snakeoil"))
	a.WantSent("formulary", "ahead", "decided")
	cancelAs(a, "ward", "decided")
	a.Want("decided", "pending")
	restored := a.Backup()
	a.Reply("formulary", "ahead", et.Unlisted)
	r.want(t, a, 1, "ahead rejected") // It has the slot that the restored cell will fill first.
	move(t, a, b)

	testify(restored, lostHistory)
	restored.Tick(time.Second)
	restored.Commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: &wire.Replay{Run: 1}, Homes: b.Moved()}}})
	lift(restored, &wire.Replay{Run: 1})
	b.Tick(time.Second)
	move(t, b, restored)
	r.want(t, restored, 9, "decided failed", "decided failed") // Each history has told of it.
}

func TestAnOverriddenRejectionMovesWithItsEvent(t *testing.T) {
	a, b := twoCells(t)
	excess := a.Order("o1", "ann", "saline")
	excess.Quantity = 5
	a.Place(excess, et.Free)
	a.Tick(time.Second)
	override(t, a, "o1", et.Free)
	a.WantSent("cabinet", "o1~o")
	a.Reply("cabinet", "o1~o", et.Released)
	move(t, a, b)
	new(eventReader).want(t, b, 9, "o1 rejected", "o1~o effect")
}

func TestACursorDatedByFasterClocksIsRefusedOnceAnEventAfterItHasExpired(t *testing.T) {
	a, b := twoCells(t)
	r := &eventReader{}
	for range 48 {
		a.Tick(time.Hour)
	}
	r.want(t, a, 9)
	move(t, a, b)
	b.Dispense(b.Order("o1", "ann", "saline"))
	for range et.Retention/time.Hour + 24 {
		b.Tick(time.Hour)
	}
	if told, err := r.read(b, 9); len(told) == 0 && !errors.Is(err, events.ErrExpired) {
		t.Errorf("the reader was told neither of o1 nor that it is gone (%v)", err)
	}
}

func TestACursorThatWasGivenBySlowClocksOutlivesTheirMending(t *testing.T) {
	c, r := et.New(t), &eventReader{}
	c.Dispense(c.Order("o1", "ann", "saline"))
	for range et.Retention/time.Hour - 1 {
		c.Tick(time.Hour)
	}
	const slow = -50 * time.Minute
	c.TickWith(time.Second, et.Clocks{slow, slow, slow, 0, 0})
	if r.want(t, c, 9, "o1 effect"); c.Now.UnixMilli()-c.NowMS() < -slow.Milliseconds() {
		t.Fatal("the cell has not followed its slow clocks")
	}
	c.Tick(time.Second)
	for range et.Retention/time.Hour + 2 { // The cursor is now past the retention by either time, but nothing after it is gone.
		c.Tick(time.Hour)
	}
	c.Dispense(c.Order("o2", "bob", "saline"))
	r.want(t, c, 9, "o2 effect")
	new(eventReader).want(t, c, 9, "o2 effect")
}

func TestEventsKeepTheirOrderThroughAMove(t *testing.T) {
	a, b := twoCells(t)
	a.Place(a.Order("billed", "ann", "saline"), et.Priced)
	a.WantSent("cabinet", "billed")
	a.Reply("cabinet", "billed", et.Released)
	a.Place(a.Order("unlisted", "bob", "snakeoil"), et.Unlisted)
	a.WantSent("billing", "billed")
	a.Reply("billing", "billed", et.Done)
	move(t, a, b)
	new(eventReader).want(t, b, 9, "billed effect", "unlisted rejected")
}

func TestACursorOutlivesWhatExpiredInACellWhileItsTenantWasAway(t *testing.T) {
	a, b := twoCells(t)
	r := &eventReader{}
	a.Dispense(a.Order("o1", "ann", "saline"))
	move(t, a, b)
	r.want(t, b, 9, "o1 effect")
	neighbours := a.Order("n1", "bob", "saline")
	neighbours.Hospital = "h2"
	a.Offer(neighbours)
	a.WantSent("formulary", "n1")
	for range et.Retention/time.Hour + 24 {
		a.Tick(time.Hour)
		b.Tick(time.Hour)
		r.want(t, b, 9)
	}
	move(t, b, a)
	a.Dispense(a.Order("o2", "ann", "saline"))
	r.want(t, a, 9, "o2 effect")
}

func TestACursorIsRefusedOnceACopyThatItLacksHasExpired(t *testing.T) {
	a, b := twoCells(t)
	behind, level := &eventReader{}, &eventReader{}
	a.Dispense(a.Order("o1", "ann", "saline"))
	behind.want(t, a, 9, "o1 effect")
	a.Dispense(a.Order("o2", "bob", "saline"))
	level.want(t, a, 9, "o1 effect", "o2 effect")
	move(t, a, b)
	for range et.Retention/time.Hour + 24 {
		b.Tick(time.Hour)
	}
	if told, err := behind.read(b, 9); !errors.Is(err, events.ErrExpired) {
		t.Errorf("it was told of %q (%v)", told, err)
	}
	level.want(t, b, 9)
}

func TestAPageHasNoRecordAheadOfItsEvent(t *testing.T) {
	a, b := twoCells(t)
	long := strings.Repeat("x", 60)
	var want []string
	for i := range 900 {
		order := a.Order(fmt.Sprint(long, i), long, long)
		order.Cabinet, want = long, append(want, order.OrderID+" rejected")
		a.Place(order, et.Unlisted)
	}
	m := begin(t, a, b)
	page := a.Page(et.Hospital, 0)
	if !page.Events.More || len(page.Records) > 0 {
		t.Fatalf("a page has %d events and %d records", len(page.Events.List), len(page.Records))
	}
	step(t, b, copyOf(a.View(a.Disk).Fill(a.BlankPage(et.Hospital, 0, nil, 0, page.Events.End()))), engine.OutOfStep)
	copyAll(t, m, a, b)
	step(t, a, handOver(b), engine.Accepted)
	step(t, b, learnFrom(a), engine.Accepted)
	r := &eventReader{}
	for some := range slices.Chunk(want, 100) {
		r.want(t, b, 100, some...)
	}
	r.want(t, b, 1)
}

// tellOfNeighbour fills a slot with another tenant's event.
func tellOfNeighbour(c *et.Cell) {
	order := c.Order("n1", "bob", "snakeoil")
	order.Hospital = "h2"
	admission := c.Offer(order).Admission
	c.WantSent("formulary", "n1")
	c.ReplyTo(fmt.Sprintf("%s:%d:h2:n1:formulary:1", c.Cell(), admission), et.Unlisted)
}

func TestACursorThatBeganElsewhereOutlivesANeighboursEventsAtHome(t *testing.T) {
	a, b := twoCells(t)
	r := &eventReader{}
	a.Dispense(a.Order("o1", "ann", "saline"))
	tellOfNeighbour(a)
	move(t, a, b)
	for range et.Retention/time.Hour + 24 {
		a.Tick(time.Hour)
		b.Tick(time.Hour)
	}
	r.want(t, b, 9)
	move(t, b, a)
	r.want(t, a, 9)
}

func TestACursorBetweenTwoCopiesOutlivesANeighboursEventBetweenThem(t *testing.T) {
	a, b := twoCells(t)
	r := &eventReader{}
	pass := func(hours time.Duration) {
		for range hours {
			a.Tick(time.Hour)
			b.Tick(time.Hour)
		}
	}
	a.Dispense(a.Order("o1", "ann", "saline"))
	tellOfNeighbour(a)
	pass(36)
	a.Dispense(a.Order("o2", "bob", "saline"))
	move(t, a, b)
	r.want(t, b, 1, "o1 effect")
	pass(et.Retention/time.Hour - 12)
	move(t, b, a)
	new(eventReader).want(t, a, 9, "o2 effect")
	r.want(t, a, 9, "o2 effect")
}
