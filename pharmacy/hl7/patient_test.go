package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestAnotherAuthoritysNumberIsNotThisHospitalsPatient(t *testing.T) {
	const setting = "patient_id_authorities"
	for _, f := range []*fixture{newFixture(t), withTables(t, intake.Tables{PatientIDType: "MR"})} {
		for _, foreign := range []string{"222^^^OTHER^MR", "222^^^&1.2.3&ISO^MR", "222^^^h2^MR", "222^^^^MR^OTHER", "222^^^^MR^^^^^OTHER", "222^^^h1^MR~222^^^OTHER^MR"} {
			f.wantRefusal(t, with("PID-3", foreign), setting)
		}
		for _, own := range []string{"222^^^^MR", "222^^^h1^MR", "222^^^h1&1.2.3&ISO^MR", "222^^^h1^MR^EAST WING", "222^^^^MR^h1", "9^^^OTHER^SS~222^^^^MR"} {
			if order := f.orderOf(t, with("PID-3", own)); order.Patient != "222" {
				t.Errorf("%s placed %v", own, order)
			}
		}
	}
	newFixture(t).wantRefusal(t, with("PID-3", "222^^^OTHER"), setting)
	withTables(t, intake.Tables{PatientIDAuthorities: []string{"OTHER"}}).orderOf(t, with("PID-3", "222^^^OTHER^MR"))

	byPlace := newFixture(t, settings.Site{Facility: "h1", Fields: map[string][]string{"patient": {"PID-3(2)"}}})
	byPlace.wantRefusal(t, with("PID-3", "1~222^^^OTHER^MR"), setting)
	byPlace.orderOf(t, with("PID-3", "1~222^^^h1^MR"))
}

func withTables(t *testing.T, tables intake.Tables) *fixture {
	return newConfiguredFixture(t, vocabulary(tables))
}

func TestACancellationMayNameItsPatientByAnyNumberThatItsOrderGave(t *testing.T) {
	tables := vocabulary(intake.Tables{PatientIDAuthorities: []string{"STMARY"}})
	order := with("PID-3", "17^^^REGION^PI~4711^^^STMARY^MR~77^^^^MR^CLINIC1~88^^^MRN&1.2.1&ISO^MR")
	for patient, stops := range map[string]bool{
		"17^^^REGION^PI": true, "18^^^REGION^PI": false, "17^^^OTHER^PI": false, "17^^^STMARY^MR": false, "17^^^REGION^PI~4811^^^STMARY^MR": false,
		"17^^^REGION^MR": false, "77^^^^MR^CLINIC1": true, "77^^^^MR^CLINIC2": false, "88^^^MRN&1.2.2&ISO^MR": false,
	} {
		stop := with("ORC-1", "DC", "PID-3", patient)
		late, early := newWaitingCellBehind(t, newConfiguredFixture(t, tables), namedBy(tables)), newWaitingCellBehind(t, newConfiguredFixture(t, tables), namedBy(tables))
		late.door.exchange(t, order)
		if got := late.door.exchange(t, stop); (got == "AA") != stops {
			t.Errorf("the cancellation for %s got %s", patient, got)
		}
		early.door.exchange(t, stop)
		if got := early.door.exchange(t, order); (got == "AE o1:cancelled") != stops {
			t.Errorf("after the cancellation for %s, the order got %s", patient, got)
		}
	}
}
