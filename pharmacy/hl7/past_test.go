package hl7

import (
	"context"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
	"larchfield.example/unidose/pharmacy/stored"
)

func TestANextDoseThatDiffersOnlyInItsEndIsNoResend(t *testing.T) {
	for _, start := range []string{"ORC-15", "ORC-27", "TQ1-7"} {
		d, plain := newCellDesk(t), &settings.Tables{}
		d.want(t, plain, with(start, effectiveNow, "TQ1-8", "202701040930"), "AA")
		d.want(t, plain, with(start, effectiveNow, "TQ1-8", "202701041730"), "AE o1:taken")
	}
}

func TestAnEarlierBuildsRecordIsAnotherOrdersOnlyIfItsDoseOrDateDiffers(t *testing.T) {
	d, text := newCellDesk(t), with("TQ1-7", "202701040600", "ORC-15", "202701040800")
	d.cell.Dispense(pharmacy.Order{
		Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:30:00Z",
		Validity: validity("2027-01-04T08:00:00Z", "2027-01-05T08:00:00Z"), Digest: "of another text",
		Origin: pharmacy.Origin{Door: doorName, Namespace: "cpoe", Sender: "cpoe", Occurrence: intake.Digest("start 1799042400000000000")},
	})
	d.want(t, &settings.Tables{}, text, "AR o1:cannot_tell")
	d.want(t, &settings.Tables{}, edit(text, "083000", "082900"), "AE o1:taken")
	d.want(t, &settings.Tables{}, edit(text, "d1", "d2"), "AE o1:taken")
}

// The record is either this message's, from before the zone was set, or that of the dose an hour before.
func TestAMessageThatAgreesOnlyInAnotherZoneCannotBeTold(t *testing.T) {
	site, text := siteOf(settings.Site{TimeZone: "Europe/Berlin"}), with("MSH-7", sentInNoZone, "ORC-3", "77")
	ofFormat7(t, pharmacy.Validity{}).want(t, site, text, "AR o1:cannot_tell")

	for _, berlin := range []*settings.Tables{site, vocabulary(intake.Tables{TimeZone: "Europe/Berlin"})} {
		d := newCellDesk(t)
		d.want(t, &settings.Tables{}, text, "AA")
		d.want(t, berlin, text, "AA")
		d.want(t, berlin, text+"AL1|1", "AR o1:cannot_tell")
		d.want(t, berlin, edit(text, "083000", "082900"), "AE o1:taken")
	}
}

type rebuiltDesk struct{ *cellDesk }

func (rebuiltDesk) Sendings(context.Context, once.Grant, string, string) ([]pharmacy.Request, error) {
	encoded, _ := (&stored.Order{Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:31:00Z", Rebuilt: true}).MarshalVT()
	sendings := make([]pharmacy.Request, 1)
	return sendings, sendings[0].UnmarshalBinary(encoded)
}

func TestAnUndatedMessageMayBeTheOneThatARestoreRebuilt(t *testing.T) {
	f := newFixture(t)
	f.service = rebuiltDesk{withNoDigest(t)}
	if got := f.exchange(t, with("ORC-9", "")); got != "AR o1:cannot_tell" {
		t.Errorf("got %s", got)
	}
}

func TestNoRefusalThatASiteOrABuildDecidesIsFinalAgainstARecordWithNoDigest(t *testing.T) {
	plain := &settings.Tables{}
	for _, fields := range [][]string{
		{"ORC-1", "RE"}, {"ORC-5", "ORDERED"}, {"MSH-11", "T"}, {"MSH-15", "AL", "MSH-16", "NE"},
		{"PV1-3", ""}, {"RXR-1", strings.Repeat("x", maxOrderRead)},
	} {
		text := with(append(fields, "ORC-3", "77")...)
		answer := func(d *cellDesk, text string) string {
			f := newFixture(t)
			f.service = d
			return f.exchange(t, text)[1:]
		}
		for _, d := range []*cellDesk{withNoDigest(t), ofFormat7(t, pharmacy.Validity{})} {
			for text, want := range map[string]string{text: "R o1:cannot_tell", edit(text, "o1", "o2"): "E ", edit(text, "ORC|NW", "ORC|XO", "ORC|RE", "ORC|XO"): "E "} {
				if got := answer(d, text); !strings.HasPrefix(got, want) || d.released != 0 {
					t.Errorf("%.20q: got %s, want %s", fields, got, want)
				}
			}
		}
		d := newCellDesk(t)
		if d.want(t, plain, with("ORC-3", "77"), "AA"); !strings.HasPrefix(answer(d, text), "E ") {
			t.Errorf("%.20q is not refused, though the record is of another text", fields)
		}
	}
	withNoDigest(t).want(t, plain, with("ORC-9", ""), "AE o1:malformed")
	withNoDigest(t).want(t, plain, with("ORC-1", "RE", "RXE-10", "3"), "AE o1:unsupported")
	withNoDigest(t).want(t, siteOf(settings.Site{OrderControls: []string{"RE"}}), with("ORC-1", "RE"), "AA")
}

func TestNoEarlierBuildsRuleIsTriedOnThisBuildsRecord(t *testing.T) {
	d, starts := newCellDesk(t), []string{"TQ1-3", "ONCE", "TQ1-7", "202701040600", "ORC-15", "202701040800"}
	d.cell.Dispense(pharmacy.Order{
		Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:30:00Z",
		Validity: validity("2027-01-04T08:00:00Z", "2027-01-05T08:00:00Z"), Digest: "of another text", Edition: intake.Edition,
		Origin: pharmacy.Origin{Door: doorName, Namespace: "cpoe", Sender: "cpoe", Occurrence: intake.Digest("start 1799042400000000000")},
	})
	d.want(t, &settings.Tables{}, with(starts...), "AE o1:taken")
}

func TestOnlyADoseThatEndsAtItsOwnStartGetsFiveMinutes(t *testing.T) {
	const start, end = "20270104072800", "20270104082800"
	ended := with("TQ1-7", start, "TQ1-8", end, "ORC-15", end)
	for text, want := range map[string]string{
		ended: "AE o1:expired",
		with("ORC-7", "^^^"+start+"^"+end, "RXE-1", "^^^"+end): "AE o1:expired",
		with("TQ1-7", end, "TQ1-8", end, "ORC-15", start):      "AA",
		with("TQ1-8", end, "ORC-15", end):                      "AA",
	} {
		newCellDesk(t).want(t, &settings.Tables{}, text, want)
	}

	d := newCellDesk(t) // An earlier build admitted it.
	d.cell.Dispense(pharmacy.Order{
		Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:30:00Z",
		Validity: validity("2027-01-04T08:28:00Z", "2027-01-04T08:33:00Z"), Digest: "of another text",
		Origin: pharmacy.Origin{Door: doorName, Namespace: "cpoe", Sender: "cpoe", Occurrence: intake.Digest("start 1799047680000000000")},
	})
	d.want(t, &settings.Tables{}, ended, "AR o1:cannot_tell")
}

func TestAResendInLatin1MayBeTheRecordOfABuildThatKeptItsBytes(t *testing.T) {
	const sender = "P\xc4DIATRIE"
	d := newCellDesk(t)
	d.cell.Dispense(pharmacy.Order{
		Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:30:00Z",
		Origin: pharmacy.Origin{Door: doorName, Sender: sender},
	})
	d.want(t, &settings.Tables{}, with("MSH-3", sender, "MSH-18", "8859/1", "ORC-2", "o1"), "AR o1:cannot_tell")
}

func TestAWardThatHasAnotherCabinetNowCannotBeToldFromARebuiltOrders(t *testing.T) {
	d := rebuiltDesk{newCellDesk(t)}
	d.want(t, &settings.Tables{}, with(), "AA")
	f := newConfiguredFixture(t, vocabulary(intake.Tables{Wards: map[string]string{"EAST": "c2"}}))
	f.service = d
	for text, want := range map[string]string{
		with("PV1-3", "EAST"): "AR o1:cannot_tell", with("PV1-3", "c2"): "AE o1:taken", with("PV1-3", "EAST", "RXE-10", "3"): "AE o1:taken",
	} {
		if got := f.exchange(t, text); got != want {
			t.Errorf("%q got %s, want %s", text, got, want)
		}
	}
}

func TestAChangedStrengthOrChoiceOfPatientCannotBeToldFromARebuiltOrders(t *testing.T) {
	d := rebuiltDesk{newCellDesk(t)}
	d.want(t, &settings.Tables{}, with(), "AA")
	drugs := []intake.Drug{{ID: "d1", Codes: []string{"L|d1"}, PerItem: map[string]string{"mg": "1"}}}
	f := newConfiguredFixture(t, vocabulary(intake.Tables{PatientIDType: "PI", Drugs: drugs}))
	f.service = d
	for text, want := range map[string]string{
		with("PID-3", "p1^^^h1^PI", "RXE-10", "4", "RXE-11", "mg"): "AR o1:cannot_tell",
		with("PID-3", "p1^^^h1^PI", "RXE-10", "4"):                 "AE o1:taken",
		with("PID-3", "p1^^^h1^MR~x1^^^h1^PI"):                     "AR o1:cannot_tell",
		with("PID-3", "p2^^^h1^MR~x2^^^h1^PI"):                     "AE o1:taken",
	} {
		if got := f.exchange(t, text); got != want {
			t.Errorf("%q got %s, want %s", text, got, want)
		}
	}
}

func TestAResendFromTheRepeatedHourMayBeTheRecordOfABuildThatTookTheLaterOne(t *testing.T) {
	d := newCellDesk(t, func(s *wire.Settings) { s.WindowMs, s.RetentionMs = 100*s.WindowMs, 100*s.RetentionMs })
	d.cell.Dispense(pharmacy.Order{
		Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2026-10-25T01:30:00Z",
		Origin: pharmacy.Origin{Door: doorName, Sender: "cpoe"},
	})
	d.want(t, siteOf(settings.Site{TimeZone: "Europe/Berlin"}), with("MSH-7", "202610250230", "ORC-9", "202610250230", "ORC-2", "o1"), "AR o1:cannot_tell")
}

func TestAnEndThatIsADateAloneIsTheOneThatTheOtherDoorCutShort(t *testing.T) {
	d := newCellDesk(t)
	d.cell.Dispense(pharmacy.Order{
		Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:30:00Z",
		Origin: pharmacy.Origin{Door: "fhir"}, Validity: pharmacy.Validity{NotAfterNS: time.Date(2027, 1, 5, 10, 0, 0, -1, time.UTC).UnixNano()},
	})
	d.want(t, &settings.Tables{}, with("TQ1-8", "202701051200"), "AE o1:taken")
	for range 2 {
		d.want(t, &settings.Tables{}, with("TQ1-8", "20270105"), "AA")
	}
}
