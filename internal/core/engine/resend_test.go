package engine_test

import (
	"reflect"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// overHL7 returns a JSON order as that application would send it.
func overHL7(order pharmacy.Order, namespace string) pharmacy.Order {
	order.Origin, order.Digest = pharmacy.Origin{Door: "hl7", Namespace: namespace}, "the text of "+namespace
	return order
}

// wantEpics checks that the order is known for EPIC's, and for nobody else's.
func wantEpics(t *testing.T, c *et.Cell, order pharmacy.Order) {
	t.Helper()
	nextDose, overFHIR := overHL7(order, "EPIC"), order
	nextDose.Occurrence, nextDose.Digest = "filler 2", "another text"
	overFHIR.Origin = pharmacy.Origin{Door: "fhir", Namespace: "urn:theatre"}
	for _, other := range []pharmacy.Order{overHL7(order, "ORSYS"), overHL7(order, ""), nextDose, overFHIR} {
		wantRefusal(t, c, other, engine.Taken)
	}
	for _, resend := range []pharmacy.Order{order, overHL7(order, "EPIC"), overHL7(order, "EPIC").Unread()} {
		wantRefusal(t, c, resend, engine.Accepted)
	}
}

func TestOnlyOneSendersOrderPassesForTheResendOfARecordUntilItExpires(t *testing.T) {
	c, untouched := et.New(t), et.New(t)
	order := c.Order("7", "ann", "aspirin")
	c.Dispense(order)
	untouched.Dispense(order)
	record := c.Lookup("7")
	wantRefusal(t, c, overHL7(order, "EPIC"), engine.Accepted)
	wantEpics(t, c, order)
	wantEpics(t, c, order)
	const slots = 4 // The record takes two, and each other sender's first refusal one.
	if now := c.Lookup("7"); !reflect.DeepEqual(now, record) || len(c.Export(0).Records) != 1 || c.LastSlot() != slots {
		t.Errorf("the record was %+v and is %+v, with %d slots and the export %+v", record, now, c.LastSlot(), c.Export(0))
	}
	c.Tick(et.Retention + time.Hour)
	untouched.Tick(et.Retention + time.Hour)
	wantRefusal(t, c, overHL7(order, "EPIC"), engine.TooOld)
	if len(c.Disk) != len(untouched.Disk) {
		t.Errorf("it left %q", c.Disk)
	}
}

func TestAResendIsRememberedWhileItsOrderRunsOrIsParked(t *testing.T) {
	c := et.New(t, deferBilling)
	takeBillingAway(c)
	parked, running := c.Order("parked", "parked", "parked"), c.Order("running", "ann", "aspirin")
	release(c, "parked")
	c.Place(running, et.Free)
	wantParked(t, c, 1, 1)
	for _, order := range []pharmacy.Order{parked, running} {
		wantRefusal(t, c, overHL7(order, "EPIC"), engine.Accepted)
		wantEpics(t, c, order)
	}
	c.Reply("cabinet", "running", et.Released)
	c.Open("billing", et.Ordered|et.Settle)
	tick(c, 1)
	bill(c, "parked")
	wantEpics(t, c, parked)
	wantEpics(t, c, running)
}

func TestAResendMovesWithItsRecordThoughThatWasCopiedBefore(t *testing.T) {
	a, b := twoCells(t)
	during, frozen := a.Order("during", "ann", "aspirin"), a.Order("frozen", "bob", "aspirin")
	a.Dispense(during)
	a.Dispense(frozen)
	m := begin(t, a, b)
	first := a.Page(et.Hospital, 0)
	step(t, b, copyOf(first), engine.Accepted)
	wantRefusal(t, a, overHL7(during, "EPIC"), engine.Accepted)
	step(t, a, freeze(m), engine.Accepted)
	step(t, b, copyOf(a.Page(et.Hospital, first.Through)), engine.Accepted)
	wantEpics(t, a, during)
	wantRefusal(t, a, overHL7(frozen, "EPIC"), engine.Moving)
	step(t, a, handOver(b), engine.Accepted)
	step(t, b, learnFrom(a), engine.Accepted)
	wantEpics(t, b, during)

	wantRefusal(t, b, overHL7(frozen, "EPIC"), engine.Accepted)
	move(t, b, a)
	wantEpics(t, a, frozen)
	if exported := len(a.Export(0).Records) + len(b.Export(0).Records); exported != 2 {
		t.Errorf("%d records are exported", exported)
	}
}

func TestAParkedOrderTakesNoNewDoorWhileItsTenantMoves(t *testing.T) {
	c := et.NewIn(t, "a", &wire.Placement{Cells: []string{"a"}}, deferBilling)
	takeBillingAway(c)
	order := c.Order("7", "7", "7")
	release(c, "7")
	m := &wire.Move{Tenant: et.Hospital, Version: 1, From: "a", To: "b"}
	step(t, c, offer(m), engine.Accepted)
	wantRefusal(t, c, order, engine.Accepted)
	wantRefusal(t, c, overHL7(order, "EPIC"), engine.Moving)
	step(t, c, undo(m), engine.Accepted)
	wantRefusal(t, c, overHL7(order, "EPIC"), engine.Accepted)
}
