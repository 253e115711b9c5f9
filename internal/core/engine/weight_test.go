package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

var longLookup = `{"note":"` + strings.Repeat("n", 60_000) + `",` + et.Free[1:]

// heavyCell has a cabinet that is away, and one for h2 that is not. It is not saved after each entry, which would take too long.
func heavyCell(t *testing.T) *backlog {
	c := et.New(t, func(s *wire.Settings) { s.MaxInFlight = 131072 })
	wantAssign(t, c, "", "cabinet *", "cabinet/west h2")
	c.Open("cabinet/west", et.Ordered|et.Settle)
	c.Close("cabinet")
	return &backlog{Engine: c.Engine, t: t}
}

func (b *backlog) admits(hospital string) bool {
	b.orders++
	id := fmt.Sprint("o", b.orders)
	admit, _ := pharmacytest.Admit(pharmacy.Order{Hospital: hospital, OrderID: id, Patient: id, Cabinet: id, Drug: "d", Quantity: 1, OrderedAt: "2027-01-04T08:00:00Z"})
	b.Begin(&wire.Entry{})
	defer b.End()
	return b.Apply(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}}).Refusal == engine.Accepted
}

func (b *backlog) answerAtLength() {
	epoch := b.Epoch("formulary")
	for _, vote := range epoch.Stream() {
		b.apply(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "formulary", Nonce: epoch.Nonce, Through: epoch.Forwarded + 1}}})
		b.apply(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: vote.Call, Body: []byte(longLookup)}}})
	}
}

// fill offers an order at each of 600 hospitals, and counts those that are admitted.
func (b *backlog) fill(formularyAnswers bool) (admitted int) {
	for i := range 600 {
		if b.admits(fmt.Sprint("far", i)) {
			admitted++
		}
		if formularyAnswers || i == 0 {
			b.answerAtLength()
		}
		if i%250 == 0 {
			b.tick(1)
		}
	}
	b.answerAtLength()
	b.Verify()
	return admitted
}

func TestLongRepliesTakeOnlyTheirInstancesShareOfTheBytesInFlight(t *testing.T) {
	for _, formularyAnswers := range []bool{true, false} {
		b := heavyCell(t)
		admitted := b.fill(formularyAnswers)
		if saved, _ := b.Save(); admitted < 150 || len(saved) > 16<<20 {
			t.Errorf("with the formulary answering: %t, %d orders were admitted, and take %d MiB", formularyAnswers, admitted, len(saved)>>20)
		}
		for i := range 50 {
			if !b.admits("h2") {
				t.Fatalf("the other cabinet's order %d was refused", i)
			}
		}
	}
}

// surprise has orders wait for the cabinet that is away, and then get replies that nothing had foretold.
func (b *backlog) surprise(hospitals int) {
	for i := range 500 {
		b.admits(fmt.Sprint("far", i%hospitals))
	}
	b.tick(1)
	b.answerAtLength()
}

func TestRepliesThatOutgrowAnAbsentInstancesShareGetOnlyItsHospitalsRefused(t *testing.T) {
	for _, hospitals := range []int{1, 50} {
		b := heavyCell(t)
		b.surprise(hospitals)
		for i := range 50 {
			if !b.admits("h2") || b.admits("far0") {
				t.Fatalf("with %d hospitals waiting, order %d got the wrong one refused", hospitals, i)
			}
			b.tick(i % 2)
		}
		b.Verify()
	}
}

func TestOrdersWithLongRepliesGetNoOtherHospitalRefusedAsTheyFail(t *testing.T) {
	b := heavyCell(t)
	b.surprise(1)
	for b.InFlightOf("far0") > 0 {
		b.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(b.NowMS() + 100)})
		if b.End(); !b.admits("h2") {
			t.Fatalf("order %d was refused", b.orders)
		}
		b.cancelLast("h2")
	}
}

func (b *backlog) cancelLast(hospital string) {
	b.apply(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: hospital, Id: fmt.Sprint("o", b.orders), By: "x", Why: "x"}}})
}

func TestOtherHospitalsKeepToTheirHalfOfTheBytesBesideOneThatHasOutgrownIts(t *testing.T) {
	b, admitted := heavyCell(t), 0
	b.surprise(1)
	for i := range 600 {
		if b.admits("h2") {
			admitted++
		}
		if i%250 == 249 {
			b.answerAtLength()
			b.tick(1)
		}
	}
	if admitted == 0 || admitted*len(longLookup) > 12<<20 {
		t.Errorf("it admitted %d orders with long replies", admitted)
	}
}

// The orders that wait for the cabinet have all planned a call to the register that h2 uses too.
func TestOrdersThatWaitForAnAbsentCabinetDoNotUseUpTheShareOfARegister(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.MaxInFlight = 400 })
	wantAssign(t, c, "", "cabinet *", "cabinet/west h2", "register *", "register/north h3")
	c.Open("cabinet/west", et.Ordered|et.Settle)
	c.Close("cabinet")
	b := &backlog{Engine: c.Engine, t: t}
	for b.admits(fmt.Sprint("far", b.orders)) {
	}
	b.tick(1)
	for i := range 50 {
		if !b.admits("h2") {
			t.Fatalf("the other cabinet's order %d was refused, with %d in flight", i, b.InFlight())
		}
	}
}
