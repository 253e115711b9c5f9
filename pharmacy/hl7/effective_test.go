package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

const effectiveNow = "202701040830"

func TestALaterEffectiveTimeHidesNeitherACourseNorAnOverdueDose(t *testing.T) {
	refuseEach(t, [][]string{
		{"TQ1-8", "202701050430", "TQ1-7", "202612290830", "ORC-15", effectiveNow},
		{"TQ1-8", "202701050430", "TQ1-7", "202701040030", "ORC-15", effectiveNow},
		{"TQ1-7", "202701010830", "ORC-15", effectiveNow},
		{"TQ1-7", "202701010830", "TQ1-3", "ONCE", "ORC-15", effectiveNow},
		{"TQ1-7", "202701030730", "ORC-15", "202701031200"},
		{"TQ1-7", "202701040830", "ORC-15", "202701050900", "MSH-7", "20270104083100+0000"},
		{"ORC-7", "^^^202701010830", "ORC-15", effectiveNow},
		{"RXE-1", "^^^202701010830", "ORC-15", effectiveNow},
	})
}

func TestLatenessCountsFromTheDosesOwnStartHoweverLongItsOrderWasHeldUp(t *testing.T) {
	heldUp := with("TQ1-7", "202701030230", "ORC-9", "202701031230", "ORC-15", "202701031230")
	newCellDesk(t).want(t, &settings.Tables{}, heldUp, "AE o1:expired")
}

func TestThePrescribersTimingHidesNothingInThePharmacists(t *testing.T) {
	const now, week = "^^^" + effectiveNow, "202701110830"
	refuseEach(t, [][]string{
		{"RXE-1", "^^^202701010830", "ORC-7", now},
		{"TQ1-7", "202701010830", "ORC-7", now},
		{"TQ1-8", "202701050430", "TQ1-7", "202612290830", "ORC-7", now},
		{"TQ1-8", week, "TQ1-7", effectiveNow, "ORC-7", "^ONCE"},
		{"TQ1-8", week, "TQ1-7", effectiveNow, "ORC-7", now + "^202701040930"},
		{"RXE-1", "^^^202701010830", "TQ1-7", effectiveNow},
		{"ORC-7", now + "^" + week, "TQ1-7", effectiveNow},
	})
	f := newFixture(t)
	f.wantRefusal(t, edit(with("TQ1-7", "202701010830"), "RXE|", "TQ1|||||||"+effectiveNow+"\rRXE|"), "TQ1-7")
	f.orderOf(t, edit(with("TQ1-7", effectiveNow), "RXE|", "TQ1|||||||202701010830\rRXE|"))
	f.orderOf(t, with("ORC-7", now+"^"+week, "TQ1-3", "ONCE"))
	f.orderOf(t, with("ORC-7", "^ONCE^^^"+week, "TQ1-7", effectiveNow))
}

func TestWithNoStartAnotherEndIsAnotherDose(t *testing.T) {
	d := newCellDesk(t)
	d.want(t, &settings.Tables{}, with("TQ1-8", "202701040930"), "AA")
	d.want(t, &settings.Tables{}, with("TQ1-8", "202701041730"), "AE o1:taken")
}

func TestOneDoseThatIsDuePassesWheneverItsOrderTookEffect(t *testing.T) {
	for _, fields := range [][]string{
		{"ORC-15", "202701010830", "TQ1-7", effectiveNow, "TQ1-8", "202701041030"},
		{"ORC-15", effectiveNow, "TQ1-7", "202701030900"},
		{"ORC-15", effectiveNow, "TQ1-7", "202701040400", "TQ1-8", "202701050400", "TQ1-3", "ONCE"},
		{"ORC-15", effectiveNow, "TQ1-7", "20270104", "TQ1-8", "20270104"},
		{"ORC-15", effectiveNow, "ORC-7", "^^^202701010830", "RXE-1", "^^^202701040800"},
	} {
		newCellDesk(t).want(t, &settings.Tables{}, with(fields...), "AA")
	}
}

func TestAnOverdueDoseThatWasOnceAdmittedIsStillKnownByItsRecord(t *testing.T) {
	overdue := with("TQ1-7", "202701010830", "ORC-15", effectiveNow)
	withNoDigest(t).want(t, &settings.Tables{}, overdue, "AA")

	d := newCellDesk(t)
	d.cell.Dispense(pharmacy.Order{
		Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:30:00Z",
		Origin:   pharmacy.Origin{Door: doorName, Namespace: "cpoe", Sender: "cpoe", Occurrence: intake.Digest("start 1798792200000000000")},
		Validity: validity("2027-01-04T08:30:00Z", "2027-01-05T08:30:00Z"), Digest: "another text",
	})
	d.want(t, &settings.Tables{}, overdue, "AR o1:cannot_tell")
	if d.want(t, &settings.Tables{}, edit(overdue, "o1", "o2"), "AE o2:unsupported"); d.released != 0 {
		t.Errorf("%d more doses left", d.released)
	}
}
