package pharmacy_test

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func TestACancellationStopsOnlyItsOwnSendersOrder(t *testing.T) {
	for _, c := range []struct {
		// The order is ann's, and comes from CPOE. The cancellation has a patient, a namespace, a door and a sender.
		namespace, cancellation string
		stops                   bool
	}{
		{"", "||hl7|CPOE", true},
		{"", "||hl7|CPOE^1.2.3^ISO", true},
		{"", "|CPOE|hl7|PHARMACY", true},
		{"", "|EPIC|hl7|CPOE", true},
		{"EPIC", "||hl7|CPOE", true},
		{"EPIC", "||hl7|EPIC", true},
		{"EPIC^1.2.3^ISO", "|EPIC|hl7|PHARMACY", true},
		{"", "ann|urn:ehr|fhir|", true},
		{"", "ann\nbob||hl7|", true},
		{"", "ann|", true},
		{"", "ann||hl7|THEATRE", false},
		{"", "|THEATRE|hl7|THEATRE", false},
		{"CPOE", "||hl7|THEATRE", false},
		{"EPIC^1.2.3^ISO", "|EPIC^4.5.6^ISO|hl7|CPOE", false},
		{"", "bob\ncy||hl7|CPOE", false},
	} {
		cell := et.New(t)
		place := func(id string) engine.Refusal {
			order := cell.Order(id, "ann", "aspirin")
			order.Origin = pharmacy.Origin{Door: "hl7", Sender: "CPOE", Namespace: c.namespace}
			return cell.Offer(order).Refusal
		}
		cancel := func(id string) engine.Refusal {
			cancel := &wire.Cancel{Tenant: et.Hospital, Id: id, Particulars: strings.Split(c.cancellation, "|")}
			return cell.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}}).Refusal
		}
		got := [...]engine.Refusal{place("waiting"), cancel("waiting"), cancel("overtaken"), place("overtaken")}
		if c.stops {
			cell.Want("waiting", "failed cancelled")
			cell.Want("overtaken", "failed cancelled")
		} else if got != [...]engine.Refusal{engine.Accepted, engine.OtherTask, engine.Accepted, engine.Taken} {
			t.Errorf("%+v got %v", c, got)
		}
	}
}

func TestABareCancellationStopsAnotherDoorsOrderUnlessItsSendersOwnWasRefused(t *testing.T) {
	for sender, want := range map[string]string{"THEATRE": "pending", "CPOE": "failed cancelled"} {
		cell := et.New(t)
		cpoes, theatres := cell.Order("1001", "ann", "aspirin"), cell.Order("1001", "bob", "aspirin")
		cpoes.Origin, theatres.Origin = pharmacy.Origin{Door: "fhir", Namespace: "urn:cpoe"}, pharmacy.Origin{Door: "hl7", Sender: "THEATRE"}
		cell.Offer(cpoes)
		for range 3 {
			cell.Offer(theatres)
		}
		if cell.LastSlot() != 1 {
			t.Errorf("one refused order took %d slots", cell.LastSlot())
		}
		cancel := &wire.Cancel{Tenant: et.Hospital, Id: "1001", Particulars: []string{"", "", "hl7", sender}}
		cell.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}})
		cell.Want("1001", want)
	}
}

func TestARefusedOrderBarsNoCancellationOfThatPatientsOrderFromAnotherDoor(t *testing.T) {
	for patient, want := range map[string]string{"ann": "failed cancelled", "bob": "pending", "": "failed cancelled"} {
		cell := et.New(t)
		amended := cell.Order("1001", "ann", "warfarin")
		amended.Origin = pharmacy.Origin{Door: "hl7", Sender: "CPOE"}
		cell.Offer(cell.Order("1001", "ann", "aspirin"))
		cell.Offer(amended)
		cancel := &wire.Cancel{Tenant: et.Hospital, Id: "1001", Particulars: []string{patient, "", "hl7", "CPOE"}}
		cell.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}})
		cell.Want("1001", want)
	}
}

func TestAnOrderThatNamesNoSenderIsNoOtherSenders(t *testing.T) {
	cell := et.New(t)
	refused := cell.Order("1001", "bob", "aspirin")
	refused.Origin = pharmacy.Origin{Door: "hl7", Sender: "CPOE"}
	cell.Offer(cell.Order("1001", "ann", "aspirin"))
	cell.Offer(refused)
	cancel := &wire.Cancel{Tenant: et.Hospital, Id: "1001", Particulars: []string{"", "", "hl7", "CPOE"}}
	cell.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}})
	cell.Want("1001", "failed cancelled")
}
