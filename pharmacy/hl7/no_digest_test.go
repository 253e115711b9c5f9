package hl7

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestOnlyTheLostNameCanTellWhetherAMessageIsAResend(t *testing.T) {
	for _, c := range []struct {
		fields  []string
		setting string
		listing intake.Tables
	}{
		{[]string{"RXE-2", "4711^^L"}, "vocabulary.drug", intake.Tables{Drugs: []intake.Drug{{ID: "d1", Codes: []string{"L|4711"}}}}},
		{[]string{"PV1-3", "4 EAST"}, "wards", intake.Tables{Wards: map[string]string{"4 EAST": "c1"}}},
		{[]string{"PID-3", "p1^^^STMARY"}, "patient_id_authorities", intake.Tables{PatientIDAuthorities: []string{"STMARY"}}},
		{[]string{"RXE-11", "VIAL"}, "units", intake.Tables{Units: []string{"VIAL"}}},
		{[]string{"RXE-11", "mg", "RXE-10", "4"}, "vocabulary", intake.Tables{Drugs: []intake.Drug{{ID: "d1", PerItem: map[string]string{"mg": "2"}}}}},
		{[]string{"NTE-3", "verified"}, "harmless_phrases", intake.Tables{HarmlessPhrases: []string{"verified"}}},
		{[]string{"TQ1-3", "1X"}, "single dose", intake.Tables{Once: []string{"1X"}}},
	} {
		d, lacking := withNoDigest(t), vocabulary(intake.Tables{Wards: map[string]string{"5E": "c1"}, Drugs: []intake.Drug{{ID: "d1"}}})
		and := func(more ...string) string { return with(append(more, c.fields...)...) }
		f := newConfiguredFixture(t, lacking)
		f.service = d
		ack := string(f.open(t.Context(), f.keeper.Check, f.complete(and()), false).answer(t.Context()))
		if !strings.Contains(ack, "MSA|AR") || !strings.Contains(ack, c.fields[0]) || !strings.Contains(ack, c.setting) {
			t.Errorf("%v got %q", c.fields, ack)
		}
		for _, other := range [][]string{{"ORC-1", "XO"}, {"ORC-5", "DC"}, {"ORC-9", "202701040829"}, {"TQ1-14", "3"}} {
			d.want(t, lacking, and(other...), "AE o1:unsupported")
		}
		d.want(t, lacking, and("ORC-2", "o2"), "AE o2:unsupported")
		if d.want(t, vocabulary(c.listing), and(), "AA"); d.released != 0 {
			t.Errorf("%v: %d more doses left", c.fields, d.released)
		}
	}
}

// ofFormat7 has dispensed o1 with the filler's number 77, as such a disk keeps it.
func ofFormat7(t *testing.T, period pharmacy.Validity) *cellDesk {
	d, occurrence := newCellDesk(t), sha256.Sum256([]byte(`["ORC-3|77"]`))
	d.cell.Dispense(pharmacy.Order{
		Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:30:00Z", Validity: period,
		Origin: pharmacy.Origin{Door: doorName, Namespace: "cpoe", Sender: "cpoe", Occurrence: hex.EncodeToString(occurrence[:12])},
	})
	return d
}

func TestAnOrderFromADiskOfFormat7GetsItsRecord(t *testing.T) {
	plain, berlin := &settings.Tables{}, vocabulary(intake.Tables{TimeZone: "Europe/Berlin"})
	for _, c := range []struct {
		tables *settings.Tables
		period pharmacy.Validity
		fields []string
		// isUnsure says that its build read the period otherwise.
		isUnsure bool
	}{
		{tables: plain},
		{tables: plain, fields: []string{"ORC-9", ""}},
		{tables: plain, fields: []string{"RXE-2", "d1^^L"}},
		{tables: plain, fields: []string{"NTE-3", "2 tablets now~2 tablets now"}},
		{tables: plain, fields: []string{"PID-3", "p1^^^STMARY"}},
		{tables: vocabulary(intake.Tables{DrugSystems: []string{"L"}}), fields: []string{"RXE-2", "d1^^L"}},
		{plain, validity("2027-01-04T08:30:00Z", "2027-01-04T08:35:00Z"), []string{"TQ1-7", "202701040830", "TQ1-8", "202701040832"}, true},
		{plain, validity("2027-01-04T08:30:00Z", "2027-01-05T08:30:00Z"), []string{"MSH-7", sentInNoZone, "TQ1-7", "202701040830"}, false},
		{berlin, validity("2027-01-04T08:30:00Z", "2027-01-05T08:30:00Z"), []string{"MSH-7", sentInNoZone, "TQ1-7", "202701040830"}, true},
	} {
		d := ofFormat7(t, c.period)
		and := func(more ...string) string {
			return with(append(append([]string{"ORC-3", "77"}, c.fields...), more...)...)
		}
		d.want(t, c.tables, and(), map[bool]string{false: "AA", true: "AR o1:cannot_tell"}[c.isUnsure])
		for _, other := range [][]string{{"RXE-10", "3"}, {"ORC-1", "XO"}, {"PV1-3", "c2"}, {"ORC-3", "78"}, {"ORC-9", "202701040829+0000"}} {
			f := newConfiguredFixture(t, c.tables)
			if f.service = d; f.exchange(t, and(other...)) == "AA" {
				t.Errorf("%v with %v passed for the resend", c.fields, other)
			}
		}
		if d.released != 0 {
			t.Errorf("%v: %d more doses left", c.fields, d.released)
		}
	}
}

func TestARewordedResendGetsItsRecordThoughANewOrderWouldNowBeRefused(t *testing.T) {
	for _, fields := range [][]string{{"RXE-2", "d1^^RXNORM"}, {"MSH-7", sentInNoZone}, {"ORC-7", "^ONCE", "TQ1-8", "202701110830"}} {
		d := newCellDesk(t)
		d.want(t, &settings.Tables{}, with("TQ1-7", effectiveNow), "AA")
		text := with(append(fields, "TQ1-7", effectiveNow)...)
		d.want(t, &settings.Tables{}, text, "AA")
		d.want(t, &settings.Tables{}, edit(text, "o1", "o2"), "AE o2:unsupported")
	}
}
