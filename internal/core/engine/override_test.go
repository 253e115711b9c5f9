package engine_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func overrideAs(c *et.Cell, by, id string) engine.Receipt {
	return c.Commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: id, By: by, Why: "sepsis"}}})
}

func wantOverride(t *testing.T, c *et.Cell, id string, want engine.Refusal) {
	t.Helper()
	if got := overrideAs(c, "rph", id); got.Refusal != want || (got.Record != nil) != (want == engine.Accepted) {
		t.Fatalf("the override of %s got %+v, want refusal %d", id, got, want)
	}
}

// exceed places an order that is past the daily limit.
func exceed(c *et.Cell, id string, edits ...func(*pharmacy.Order)) pharmacy.Order {
	order := c.Order(id, "ann", "warfarin")
	order.Quantity = 5
	for _, edit := range edits {
		edit(&order)
	}
	c.Place(order, et.Free)
	c.Want(id, "rejected dose_limit")
	return order
}

// override takes a new one as far as the formulary's reply.
func override(t *testing.T, c *et.Cell, id, listing string) {
	t.Helper()
	wantOverride(t, c, id, engine.Accepted)
	c.WantSent("formulary", id+"~o")
	c.Reply("formulary", id+"~o", listing)
}

func wantShown(t *testing.T, c *et.Cell, id string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if got := shown(t, c, id); !bytes.Contains(got, []byte(part)) {
			t.Errorf("%s lacks %s", got, part)
		}
	}
}

func TestAnOrderHasOneOverrideWhoseDoseCounts(t *testing.T) {
	for _, total := range []bool{false, true} {
		c := et.New(t, func(s *wire.Settings) { s.Total = total })
		id := strings.Repeat("o", 64)
		exceed(c, id)
		before := shown(t, c, id)
		wantShown(t, c, id, `"rejection":{"total":5,"max_daily":4}`)
		override(t, c, id, et.Free)
		overrideAs(c, "second", id)
		c.WantSent("cabinet", id+"~o")
		c.Reply("cabinet", id+"~o", et.Released)
		overrideAs(c, "third", id)
		c.WantSent("formulary")
		wantShown(t, c, id+"~o", `"state":"dispensed"`, `"daily_total":5`, `"overrides":"`+id+`"`, `"override":{"by":"rph","why":"sepsis"`, `"waives":["dose_limit"]`)

		c.Place(c.Order("next", "ann", "warfarin"), et.Free)
		wantShown(t, c, "next", `"total":6`)
		if after := shown(t, c, id); !bytes.Equal(before, after) || len(c.Export(0).Records) != 3 {
			t.Errorf("the record went from %s to %s, and %d are exported", before, after, len(c.Export(0).Records))
		}
	}
}

func TestAnOverridePassesOverOnlyTheChecksThatRejectedItsOrder(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("earlier", "ann", "aspirin"))
	order := c.Order("o1", "ann", "warfarin")
	order.Quantity = 5
	c.Place(order, et.Clashing)
	wantShown(t, c, "o1", `"reason":"interaction"`, `"rejection":{"order_id":"earlier","drug":"aspirin"}`)
	override(t, c, "o1", et.Clashing)
	c.Want("o1~o", "rejected dose_limit")
	override(t, c, "o1~o", et.Clashing)
	c.Reply("cabinet", "o1~o~o", et.Empty)
	c.Want("o1~o~o", "rejected out_of_stock")
	wantOverride(t, c, "o1~o~o", engine.NotOverridable)

	exceed(c, "delisted")
	override(t, c, "delisted", et.Unlisted)
	c.Want("delisted~o", "rejected not_on_formulary")
}

func TestWhatCannotBeOverridden(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("dispensed", "bob", "aspirin"))
	c.Place(c.Order("unlisted", "bob", "aspirin"), et.Unlisted)
	exceed(c, "o1")
	exceed(c, "cancelled")
	wantCancel(t, c, "cancelled", stopped)
	wantCancel(t, c, "overtaken", stopped)
	exceed(c, "old", func(o *pharmacy.Order) { o.OrderedAt = c.Now.Add(-24 * time.Hour).Format(time.RFC3339) })
	exceed(c, "ended", func(o *pharmacy.Order) { o.Validity.NotAfterNS = c.Now.UnixNano() })
	exceed(c, "in-time", func(o *pharmacy.Order) { o.Validity.NotAfterNS = c.Now.UnixNano() })
	override(t, c, "in-time", et.Free)
	c.Offer(c.Order("pending", "bob", "aspirin"))
	c.WantSent("formulary", "pending")
	c.Tick(100 * time.Millisecond)
	for id, want := range map[string]engine.Refusal{
		"absent": engine.NoTask, "overtaken": engine.NoTask, "old~o": engine.NoTask,
		"dispensed": engine.NotOverridable, "unlisted": engine.NotOverridable, "pending": engine.NotOverridable,
		"cancelled": engine.WasCancelled, "old": engine.TooOld, "ended": engine.Expired, "in-time": engine.Accepted,
	} {
		wantOverride(t, c, id, want)
	}
	mergeTokens(c, "", &wire.Token{Name: "rph", Sha256: []byte{1}, Revoked: &wire.Signoff{}})
	wantOverride(t, c, "o1", engine.Barred)
	c.WantSent("formulary")
}

func TestACancellationCoversTheOverrideAndAnswersForBoth(t *testing.T) {
	c := et.New(t)
	exceed(c, "waiting")
	wantOverride(t, c, "waiting", engine.Accepted)
	c.WantSent("formulary", "waiting~o")
	wantCancel(t, c, "waiting", stopped)
	c.Want("waiting~o", "failed cancelled")

	exceed(c, "ahead")
	wantCancel(t, c, "ahead~o", stopped)
	wantOverride(t, c, "ahead", engine.Accepted)
	c.Want("ahead~o", "failed cancelled")

	exceed(c, "twice")
	c.Dispense(c.Order("aspirin", "ann", "aspirin"))
	override(t, c, "twice", et.Clashing)
	wantCancel(t, c, "twice", stopped)
	wantOverride(t, c, "twice~o", engine.WasCancelled)

	exceed(c, "out")
	override(t, c, "out", et.Free)
	wantCancel(t, c, "out", unsettled)
	c.Reply("cabinet", "out~o", et.Released)
	wantCancel(t, c, "out", tooLate)
	wantCancel(t, c, "out~o", tooLate)
}

func TestAnOrderIsKeptAsLongAsItsOverrideAndMovesWithIt(t *testing.T) {
	a, b := twoCells(t)
	exceed(a, "o1")
	exceed(a, "later")
	a.Tick(20 * time.Hour)
	b.Tick(20 * time.Hour)
	override(t, a, "o1", et.Free)
	a.Reply("cabinet", "o1~o", et.Released)
	move(t, a, b)
	wantOverride(t, a, "later", engine.Elsewhere)
	override(t, b, "later", et.Unlisted)

	sweep(b, et.Retention-time.Second)
	wantRefusal(t, b, b.Order("o1", "bob", "aspirin"), engine.Taken)
	wantOverride(t, b, "o1", engine.Accepted)
	wantCancel(t, b, "o1", tooLate)
	b.WantSent("formulary")
	sweep(b, et.Retention)
	wantOverride(t, b, "o1", engine.NoTask)
}

func TestAnOrderOutlastsItsRetentionWhileItsOverrideCannotEnd(t *testing.T) {
	c := et.New(t)
	for _, id := range []string{"o1", "reused"} {
		exceed(c, id)
		override(t, c, id, et.Priced)
		c.Reply("cabinet", id+"~o", et.Released)
	}
	sweep(c, 2*et.Retention)
	c.Want("o1", "rejected dose_limit")
	wantOverride(t, c, "o1", engine.Accepted)
	wantCancel(t, c, "o1", tooLate)
	exceed(c, "reused")
	wantOverride(t, c, "reused", engine.Taken)

	c.Reply("billing", "o1~o", et.Done)
	wantRefusal(t, c, c.Order("o1", "bob", "aspirin"), engine.Taken)
}
