package engine_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// movementOf is of ann's warfarin, at the cabinet of Cell.Order.
func movementOf(c *et.Cell, id, kind string, quantity int64, order string) pharmacy.Movement {
	return pharmacy.Movement{
		Hospital: et.Hospital, ID: id, Kind: kind, Patient: "ann", Cabinet: "c1", Drug: "warfarin", Quantity: quantity, At: stampOf(c.Now), By: "zoe", OrderID: order,
	}
}

func offerMovement(t *testing.T, c *et.Cell, m pharmacy.Movement) engine.Refusal {
	t.Helper()
	admit, err := pharmacytest.Report(m)
	if err != nil {
		t.Fatal(err)
	}
	return c.Commit(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}}).Refusal
}

// finishMovement answers its calls, and checks its effect, its amount, whether it was entered, and its incidents.
func finishMovement(t *testing.T, c *et.Cell, id, listing, want string) {
	t.Helper()
	id += "~m"
	answerOnlyVote(c, "formulary", id, listing)
	got := []string{c.Lookup(id).Effect}
	if strings.Contains(want, "$") {
		_, amount, _ := strings.Cut(c.WantSent("billing", id)[0], `"amount_cents":`)
		got = append(got, "$"+amount[:strings.Index(amount, `,"kind":`)])
		c.Reply("billing", id, et.Done)
	}
	if strings.Contains(want, "entered") {
		if request := c.WantSent("register", id)[0]; strings.Contains(request, `"kind":`) && !strings.Contains(request, "remaining") {
			got = append(got, "entered")
		}
		c.Reply("register", id, et.Done)
	}
	for _, incident := range c.IncidentsOf(et.Hospital, id) {
		got = append(got, incident.Kind)
	}
	if c.Want(id, "recorded"); strings.Join(got, " ") != want {
		t.Fatalf("%s: got %v, want %s", id, got, want)
	}
}

func wantMoved(t *testing.T, c *et.Cell, m pharmacy.Movement, listing, want string) {
	t.Helper()
	if refusal := offerMovement(t, c, m); refusal != engine.Accepted {
		t.Fatalf("%s met refusal %d", m.ID, refusal)
	}
	finishMovement(t, c, m.ID, listing, want)
}

func dispensePriced(c *et.Cell, order pharmacy.Order) {
	c.Place(order, et.Priced)
	answerOnlyVote(c, "cabinet", order.OrderID, et.Released)
	answerOnlyVote(c, "billing", order.OrderID, et.Done)
}

const dearer = `{"listed":true,"max_daily":4,"interacts":[],"controlled":true,"price_cents":999}`

func TestWhatComesOffADoseIsCreditedOnceAtItsOwnPrice(t *testing.T) {
	c := et.New(t)
	order := c.Order("o1", "ann", "warfarin")
	order.Quantity = 4
	dispensePriced(c, order)
	seen := movementOf(c, "seen", pharmacy.Taken, 4, "o1")
	wantMoved(t, c, seen, dearer, "same_dose")
	wantMoved(t, c, movementOf(c, "r1", pharmacy.Returned, 1, "o1"), dearer, "came_off $-150 entered")
	wantMoved(t, c, movementOf(c, "r2", pharmacy.Returned, 1, "seen~m"), dearer, "came_off $-150 entered")
	wantMoved(t, c, movementOf(c, "r3", pharmacy.Returned, 3, "o1"), dearer, "none entered more_than_left")
	wantMoved(t, c, movementOf(c, "r4", pharmacy.Returned, 1, "nothing"), dearer, "none entered unknown_dose")
	bobs := movementOf(c, "r5", pharmacy.Returned, 1, "o1")
	bobs.Patient = "bob"
	wantMoved(t, c, bobs, dearer, "none entered other_dose")
	waste := movementOf(c, "w1", pharmacy.Wasted, 1, "o1")
	wantMoved(t, c, waste, dearer, "none entered unwitnessed_waste")
	waste.ID, waste.Witness = "w2", "yan"
	wantMoved(t, c, waste, dearer, "came_off entered")
	wantChart(t, c, "ann", "o1:1")
	c.Dispense(orderOf(c, "o2", "ann", 3))

	if offerMovement(t, c, waste) != engine.Accepted {
		t.Error("a resend was refused")
	}
	if waste.Witness = "xi"; offerMovement(t, c, waste) != engine.Taken {
		t.Error("other content was taken for a resend")
	}
	seen.ID = "again"
	wantMoved(t, c, seen, dearer, "new_dose $3996 entered")
	c.Tick(2 * day)
	wantMoved(t, c, movementOf(c, "r6", pharmacy.Returned, 1, "o1"), et.Free, "came_off $-150")
	wantChart(t, c, "ann", "")
}

func TestARemovalCountsFromItsOwnTimeWhateverIsAway(t *testing.T) {
	c := et.New(t)
	c.Close("formulary")
	m := movementOf(c, "t1", pharmacy.Taken, 9, "")
	m.At = stampOf(c.Now.Add(-23 * time.Hour))
	offerMovement(t, c, m)
	wantChart(t, c, "ann", "t1~m:9")
	c.Tick(time.Hour - time.Millisecond)
	wantChart(t, c, "ann", "t1~m:9")
	c.Tick(time.Millisecond)
	wantChart(t, c, "ann", "")
	offerMovement(t, c, movementOf(c, "r1", pharmacy.Returned, 9, "t1~m"))
	c.Want("t1~m", "pending")
	c.Open("formulary", 0)
	c.WantSent("formulary", "t1~m")
	c.Reply("formulary", "t1~m", et.Free)
	finishMovement(t, c, "r1", et.Priced, "came_off")

	m.ID, m.At = "ahead", stampOf(c.Now.Add(6*time.Minute))
	if refusal := offerMovement(t, c, m); refusal != engine.TooNew {
		t.Errorf("one that is dated ahead met refusal %d", refusal)
	}
	m.ID, m.At = "old", stampOf(c.Now.Add(-3*day))
	wantMoved(t, c, m, et.Priced, "new_dose $1350")
}

func TestARemovalTakesThePlaceOfAnOrderThatReleasesNothing(t *testing.T) {
	for reply, want := range map[string]string{et.Released: "same_dose", et.Empty: "new_dose"} {
		c := et.New(t)
		c.Place(c.Order("o1", "ann", "warfarin"), et.Free)
		c.WantSent("cabinet", "o1")
		offerMovement(t, c, movementOf(c, "t1", pharmacy.Taken, 1, "o1"))
		c.WantSent("formulary")
		c.Reply("cabinet", "o1", reply)
		finishMovement(t, c, "t1", et.Free, want)
	}
	c := et.New(t)
	c.Close("cabinet")
	c.Place(c.Order("waiting", "ann", "warfarin"), et.Free)
	wantMoved(t, c, movementOf(c, "t1", pharmacy.Taken, 1, "waiting"), et.Free, "new_dose")
	wantMoved(t, c, movementOf(c, "t2", pharmacy.Taken, 1, "late"), et.Free, "new_dose")
	c.Offer(c.Order("late", "ann", "warfarin"))
	c.Want("waiting", "failed cancelled")
	c.Want("late", "failed cancelled")
}

func TestOnlyADoseThatHasWhollyComeOffLeavesItsCourse(t *testing.T) {
	c := et.New(t)
	prescribe(t, c, func(p *pharmacy.Terms) { p.EveryS, p.MaxDoses = 3600, 2 })
	c.Dispense(prescribed(c, "o1", 2))
	wantMoved(t, c, movementOf(c, "r1", pharmacy.Returned, 1, "o1"), et.Free, "came_off")
	wantRejected(t, c, prescribed(c, "soon", 1), "too_soon")
	wantMoved(t, c, movementOf(c, "r2", pharmacy.Returned, 1, "o1"), et.Free, "came_off")
	wantPrescription(t, c, "active 0")
	c.Dispense(prescribed(c, "o2", 1))

	for i, named := range []string{"", "rx", "soon"} { // The last two come from senders that can't tell an order's id from a prescription's.
		taken := movementOf(c, fmt.Sprint("t", i), pharmacy.Taken, 1, named)
		if taken.Prescription = named; named == "" {
			taken.Prescription = "rx"
		}
		wantMoved(t, c, taken, et.Free, "new_dose")
		wantPrescription(t, c, "active 2")
		wantMoved(t, c, movementOf(c, fmt.Sprint("back", i), pharmacy.Returned, 1, taken.ID+"~m"), et.Free, "came_off")
		wantPrescription(t, c, "active 1")
	}
}

func TestAMovementOfTheLostTimeCountsAndMakesNoCall(t *testing.T) {
	c := et.New(t)
	c.Tick(2 * time.Second)
	m := movementOf(c, "lost", pharmacy.Taken, 3, "")
	line := &wire.Evidence{Call: "a:7:h1:lost~m:billing:1", Request: []byte(`{"kind":"taken"}`), Replies: [][]byte{[]byte(et.Done)}, AtUs: c.Now.UnixMicro()}
	testify(c, lostHistory)
	beginReplay(c, 1)
	c.Commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: &wire.Replay{Run: 1}, Traces: []*wire.Trace{{Attempts: []*wire.Evidence{line}}}}}})
	lift(c, &wire.Replay{Run: 1, Pages: 1})
	offerMovement(t, c, m)
	c.Want("lost~m", "recorded")
	wantChart(t, c, "ann", "lost~m:3")
	if found := c.Incidents(); len(found) != 1 || found[0].Kind != "calls_not_made" {
		t.Errorf("its incidents are %v", found)
	}
	c.Tick(time.Hour)
	c.Open("formulary", 0)
	wantMoved(t, c, movementOf(c, "back", pharmacy.Returned, 1, "lost~m"), et.Priced, "came_off unknown_price")
}

func TestADosesAccountGoesWithItsHospital(t *testing.T) {
	a, b := twoCells(t)
	dispensePriced(a, prescribedTwice(t, a))
	wantMoved(t, a, movementOf(a, "r1", pharmacy.Returned, 1, "o1"), et.Priced, "came_off $-150")
	move(t, a, b)
	wantChart(t, b, "ann", "o1:1")
	wantMoved(t, b, movementOf(b, "r2", pharmacy.Returned, 2, "o1"), et.Priced, "none more_than_left")
	wantMoved(t, b, movementOf(b, "r3", pharmacy.Returned, 1, "o1"), et.Priced, "came_off $-150")
	wantPrescription(t, b, "active 0")
}

func prescribedTwice(t *testing.T, c *et.Cell) pharmacy.Order {
	prescribe(t, c)
	return prescribed(c, "o1", 2)
}

func TestWhatComesOffUnderALinkedIDStaysOffAfterAnUnlink(t *testing.T) {
	c := et.New(t)
	order := c.Order("o1", "bob", "warfarin")
	order.Quantity = 4
	c.Dispense(order)
	linkIDs(t, c, "ann", "bob")
	wantMoved(t, c, movementOf(c, "seen", pharmacy.Taken, 4, "o1"), et.Free, "same_dose")
	wantMoved(t, c, movementOf(c, "r1", pharmacy.Returned, 1, "o1"), et.Free, "came_off")
	wantMoved(t, c, movementOf(c, "r2", pharmacy.Returned, 1, "seen~m"), et.Free, "came_off")
	wantChart(t, c, "ann", "o1:2")
	unlinkIDs(t, c, "bob", "ann")
	wantChart(t, c, "ann", "")
	wantChart(t, c, "bob", "o1:2")
}

func TestAPrescriptionLagsWhileARemovalWaitsToCount(t *testing.T) {
	c := et.New(t)
	prescribe(t, c)
	c.Place(prescribed(c, "out", 1), et.Free)
	isLagging := func() bool { return c.ReadDocket(et.Hospital, pharmacytest.PrescriptionClaim("rx")).Lagging }
	taken := movementOf(c, "t1", pharmacy.Taken, 1, "")
	if taken.Prescription = "rx"; isLagging() {
		t.Fatal("it lags behind an order")
	}
	if offerMovement(t, c, taken); !isLagging() {
		t.Fatal("it is shown without the removal")
	}
	c.Reply("cabinet", "out", et.Released)
	if wantPrescription(t, c, "active 2"); isLagging() {
		t.Fatal("it still lags")
	}
}

func TestNoDoseIsTooSoonOnceAllTheRecentOnesHaveComeOff(t *testing.T) {
	c := et.New(t)
	prescribe(t, c, func(p *pharmacy.Terms) { p.EveryS = 6 * 3600 })
	const earlier, all = 3, 9
	for i := range all {
		taken := movementOf(c, fmt.Sprint("t", i), pharmacy.Taken, 1, "")
		if taken.Prescription, taken.At = "rx", stampOf(c.Now.Add(time.Duration(i-all)*10*time.Minute)); i < earlier {
			taken.At = stampOf(c.Now.Add(time.Duration(i-all) * 6 * time.Hour))
		}
		wantMoved(t, c, taken, et.Free, "new_dose")
	}
	for i := earlier; i < all; i++ {
		wantRejected(t, c, prescribed(c, fmt.Sprint("soon", i), 1), "too_soon")
		wantMoved(t, c, movementOf(c, fmt.Sprint("r", i), pharmacy.Returned, 1, fmt.Sprint("t", i, "~m")), et.Free, "came_off")
	}
	c.Dispense(prescribed(c, "o1", 1))
}

func TestARemovalMayGiveOneIDForBothItsOrderAndItsPrescription(t *testing.T) {
	c := et.New(t)
	prescribe(t, c)
	c.Dispense(c.Order("rx", "bob", "aspirin"))
	c.Dispense(prescribed(c, "o1", 1))
	for i, named := range []string{"rx", "o1~o", "t0~m"} {
		taken := movementOf(c, fmt.Sprint("t", i), pharmacy.Taken, 2, named)
		taken.Prescription = named
		wantMoved(t, c, taken, et.Free, "new_dose")
		if i == 0 {
			wantPrescription(t, c, "active 2")
		}
	}
}

func TestNeitherALinkNorADischargeWaitsForAMovement(t *testing.T) {
	c := et.New(t)
	c.Close("formulary")
	offerMovement(t, c, movementOf(c, "t1", pharmacy.Taken, 1, ""))
	offerMovement(t, c, movementOf(c, "r1", pharmacy.Returned, 1, "t1~m"))
	linkIDs(t, c, "ann", "bob")
	discharge(t, c, "ann")
	wantUnsettled(t, c, "ann", false)
}

func TestARaisedIncidentHasOneEventIDWhereverItsMovementIsAdmitted(t *testing.T) {
	idOf := func(call, kind string) string {
		admit, _ := pharmacytest.Report(movementOf(et.New(t), "w1", pharmacy.Wasted, 1, ""))
		incident := &wire.Incident{Id: call + "/" + kind, Kind: kind, Call: call, Request: admit.Request, Raised: true}
		text, err := record.ShowEvent(pharmacy.Definition, "a", et.Hospital, &wire.TenantEvent{Incident: incident})
		var event record.Event
		if err = cmp.Or(err, json.Unmarshal(text, &event)); err != nil {
			t.Fatal(err)
		}
		return event.ID
	}
	const first, resent = "a:7:h1:w1~m:formulary:1", "a:1000007:h1:w1~m:formulary:1"
	if id := idOf(first, "unknown_dose"); id != idOf(resent, "unknown_dose") || id == idOf(first, "unwitnessed_waste") {
		t.Error("its id does not go by its movement and its kind alone")
	}
}
