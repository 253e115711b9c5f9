package records_test

import (
	"bytes"
	"testing"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/parking"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/records"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestARecordIsFoundUntilItExpiresAndItsDateIsThenRemembered(t *testing.T) {
	state := &wire.EngineState{NowMs: 1_000_000, Timekeeping: &wire.Timekeeping{}, Settings: &wire.Settings{RetentionMs: 1000}, Cohorts: &wire.Cohorts{}}
	a := ages.New(state, new(homes.New("a", nil, nil)))
	tb := tabletest.New()
	store := records.New("a", state, tb, &a, new(parking.New(&wire.Parking{}, tb)))
	record := &wire.Task{Cell: "a", Tenant: "h1", Id: "o1", Request: []byte("{}"), AdmittedMs: 999_000, EndedMs: 1_000_000, Result: "done"}
	store.File(record, &planning.Plan{DatedNS: 998_000 * ondisk.NsPerMS}, wire.Marshal(record))
	store.Expire(record.EndedMs - 1)
	if found := store.Current("h1", store.Find("h1", "o1")); !bytes.Equal(found, wire.Marshal(record)) || a.ForgottenMS("h1") != 0 {
		t.Fatalf("before its time it is %q, and dates to %d are forgotten", found, a.ForgottenMS("h1"))
	}
	store.Expire(record.EndedMs)
	if store.Find("h1", "o1").Encoded != nil || a.ForgottenMS("h1") != 998_000 || store.GoneMS() != record.EndedMs {
		t.Errorf("it is still found, or dates to %d and ends to %d are forgotten", a.ForgottenMS("h1"), store.GoneMS())
	}
}

func TestANumberThatWasLeaptOverLeadsToTheLastSharedSlot(t *testing.T) {
	numbers := records.SlotNumbers{{After: 10, Number: 1000}, {After: 15, Number: 2000}}
	for slot := range uint64(20) {
		if back := numbers.Slot(numbers.Number(slot)); back != slot {
			t.Errorf("slot %d comes back as %d", slot, back)
		}
	}
	if numbers.Slot(12) != 10 || numbers.Slot(1009) != 15 {
		t.Errorf("lost numbers lead to slots %d and %d", numbers.Slot(12), numbers.Slot(1009))
	}
}
