package engine_test

import (
	"fmt"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

const emptyBin = `{"ref":"r","released":false,"remaining":0}`

// flow offers so many orders in each tick, each for a patient of its own.
func (r *rush) flow(hospitals, perTick, ticks int) {
	for range ticks {
		for range perTick {
			r.offer(fmt.Sprint("h", r.orders%hospitals), fmt.Sprint(r.orders))
		}
		r.step()
	}
}

// loseRegister offers orders while the register is away for that many ticks.
func (r *rush) loseRegister(hospitals, perTick, ticks int) {
	r.flow(1, 0, 10)
	r.apply(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "register", Number: 1, Nonce: 1}}})
	r.flow(hospitals, perTick, ticks)
	r.reopen(&wire.OpenEpoch{System: "register", Ordered: r.Settings().Total})
}

func everyTenthControlled(order int) string {
	if order%10 == 0 {
		return et.Controlled
	}
	return et.Free
}

// No dose leaves, so the register is never called, and stays on probation.
func TestOrdersForBinsThatHaveLongBeenEmptyDoNotFailDuringOrAfterAnOutage(t *testing.T) {
	for _, total := range []bool{false, true} {
		for _, hospitals := range []int{1, 140} {
			r := newRush(t, total, nil)
			r.listing, r.release = allControlled, emptyBin
			r.flow(hospitals, 6, 10)
			r.loseRegister(hospitals, 6, 149)
			r.flow(hospitals, 6, 600)
			r.wantServed(300)
		}
	}
}

func TestUnderTotalOrderingAFewOrdersForEmptyBinsFailNoOthersAfterAnOutage(t *testing.T) {
	r := newRush(t, true, nil)
	r.listing, r.release = everyTenthControlled, emptyBin
	r.flow(140, 30, 20)
	r.loseRegister(140, 30, 100)
	r.flow(140, 30, 300)
	r.wantServed(2000)
}

func TestBinsThatRunEmptyDuringAProbationGetOrdersRefusedAndFailNone(t *testing.T) {
	r := newRush(t, false, nil)
	r.listing, r.release = allControlled, emptyBin
	r.loseRegister(1, 0, 10)
	r.flow(1, 2, 1000)
	r.wantServed(400)
}

func TestEmptyBinsGetNoOrderRefusedInAnOutageOnceADoseHasLeftAgain(t *testing.T) {
	r := newRush(t, false, nil)
	r.listing, r.release = allControlled, emptyBin
	r.flow(1, 6, 20)
	r.release = ""
	r.flow(1, 1, 1)
	r.loseRegister(1, 6, 100)
	r.wantServed(r.orders)
}

func TestEmptyBinsOfControlledDrugsGetNoOtherOrderRefusedWhileFewNeedTheRegister(t *testing.T) {
	r := newRush(t, false, nil)
	r.listing, r.release = everyTenthControlled, emptyBin
	r.flow(1, 30, 20)
	r.loseRegister(1, 30, 30)
	r.wantServed(r.orders)
}

// Each must wait for the last one's reply, though no 64 of them are for the same drug.
func TestOnePatientsFloodOfInteractingDrugsAtEmptyBinsFailsNoOrder(t *testing.T) {
	r := newRush(t, false, nil)
	r.drugs, r.listing, r.release = []string{"a", "b", "c", "d"}, interacting(t).listing, emptyBin
	for range 20 {
		for range 20 {
			r.offer("h", "p")
		}
		r.step()
	}
	r.wantServed(64)
}

// Only one order in a hundred is for the patient of the one before it.
func TestUnderTotalOrderingAFewConflictsGetNoOrderRefusedInAnOutage(t *testing.T) {
	r := interacting(t)
	r.flow(1, 30, 10)
	r.flow(1, 0, 10)
	r.apply(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "cabinet", Number: 1, Nonce: 1}}})
	for n := range 3000 {
		if r.offer("h", fmt.Sprint("p", n-n%100/99)); n%30 == 0 {
			r.step()
		}
	}
	r.reopen(&wire.OpenEpoch{System: "cabinet", Ordered: true})
	r.wantServed(r.orders)
}

// None of the first drug's orders has had to wait for the other drug, but all of the second's wait for them.
func TestOnePatientsFloodOfOneDrugAndThenOfAnotherThatInteractsFailsNoOrderThoughAnOutageFollows(t *testing.T) {
	r := newRush(t, false, nil)
	r.listing, r.release = interacting(t).listing, emptyBin
	for _, drug := range []string{"a", "b"} {
		r.drugs = []string{drug}
		for range 10 {
			for range 10 {
				r.offer("h", "p")
			}
			r.step()
		}
	}
	r.stall(149)
	r.wantServed(64)
}
