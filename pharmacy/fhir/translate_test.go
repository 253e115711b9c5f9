package fhir

import (
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestEveryStartAndEndIsCarriedToAdmission(t *testing.T) {
	due := time.Date(2027, 1, 5, 9, 0, 0, 0, time.UTC)
	midnight := time.Date(2027, 1, 4, 23, 0, 0, 0, time.UTC) // in authoredOn's zone
	tomorrow := pharmacy.Validity{NotBeforeNS: due.UnixNano(), NotAfterNS: due.Add(24 * time.Hour).UnixNano()}
	for e, want := range map[edit]pharmacy.Validity{
		dosage(`"timing":{"event":["2027-01-05T09:00:00Z"]}`):             tomorrow,
		repeating(`"boundsPeriod":{"start":"2027-01-05T04:00:00-05:00"}`): tomorrow,
		repeating(`"boundsPeriod":{"end":"2027-01-05T09:00:00Z"}`):        {NotAfterNS: due.UnixNano()},
		adding(performer, `"validityPeriod":{"start":"2027-01-05"}`):      {NotBeforeNS: midnight.UnixNano()},
		adding(performer, `"validityPeriod":{"end":"2027-01-04"}`):        {NotAfterNS: midnight.UnixNano() - 1},
	} {
		if order, err := wholeOrderOf(e.body(), settings.FHIR{}); err != nil || order.Validity != want {
			t.Errorf("%s: got %+v, %v, want %+v", e.new, order.Validity, err, want)
		}
	}
}

// At 01:00 UTC it is still the evening before in New York.
func TestADayDoesNotBeginAtMidnightInUTCJustBecauseTheSenderWritesUTC(t *testing.T) {
	for _, tomorrow := range []edit{dosage(`"timing":{"event":["2027-01-05"]}`), adding(performer, `"validityPeriod":{"start":"2027-01-05"}`)} {
		for written, passes := range map[string]bool{
			"2027-01-05T01:00:00Z": false, "2027-01-05T01:00:00+00:00": false, "2027-01-05T01:00:00-05:00": true,
			// By then a dose that was due on that day in Kiribati has lapsed.
			"2027-01-05T12:00:00Z": strings.Contains(tomorrow.new, "validityPeriod"),
		} {
			if _, err := orderOf(strings.Replace(tomorrow.body(), goodOrder.OrderedAt, written, 1), settings.FHIR{}); (err == nil) != passes {
				t.Errorf("%s, written at %s: %v", tomorrow.new, written, err)
			}
		}
	}
}

func TestWhatTellsANextDoseFromAResendIsKeptWithTheOrder(t *testing.T) {
	originOf := func(e edit) pharmacy.Origin {
		keyed := intake.Tables{Hospitals: []string{"h1"}}
		if strings.Contains(e.new, placer) {
			keyed.FHIROrderID = intake.Placer
		}
		order, err := wholeOrderOf(e.body(), settings.FHIR{}, keyed)
		if err != nil || order.OrderID != "o_1" {
			t.Fatalf("%s: got %+v, %v", e.new, order, err)
		}
		return order.Origin
	}
	among := func(identifiers ...string) edit {
		return edit{identifier, `"identifier":[` + strings.Join(identifiers, ",") + `]`}
	}
	seen := map[pharmacy.Origin]bool{}
	for _, e := range []edit{
		{}, {"urn:ehr", "urn:theatre"}, among(placer), among(placer, `{"value":"1"}`), among(placer, `{"value":"2"}`),
		adding(active, `"groupIdentifier":{"value":"1"}`), adding(active, `"basedOn":[{"reference":"CarePlan/1"}]`),
	} {
		if seen[originOf(e)] {
			t.Errorf("%s would pass for a resend", e.new)
		}
		seen[originOf(e)] = true
	}
	if originOf(among(placer, `{"value":"1"}`, `{"value":"2"}`)) != originOf(among(`{"value":"2"}`, `{"value":"1"}`, placer)) {
		t.Error("a resend that shuffled its identifiers would be refused")
	}
}

func TestASitesVocabularyServesFHIRToo(t *testing.T) {
	tables := intake.Tables{
		Hospitals: []string{"*"}, PatientIDType: "MR", PatientIDAuthorities: []string{"STMARY", "urn:mrn"},
		Wards: map[string]string{"4 EAST": "c1"}, IgnoreInstructions: true,
		Drugs: []intake.Drug{{ID: "d0003", Codes: []string{"RXNORM|197"}, PerItem: map[string]string{"mg": "2"}}},
	}
	ordinary := strings.NewReplacer(
		subject, `"subject":{"reference":"Patient/e63f","identifier":{"system":"urn:mrn","value":"p1"}}`,
		performer, `"performer":{"identifier":{"value":"4 EAST"}}`,
		`"urn:unidose:drug","code":"d0003"}`, `"urn:local","code":"9"},{"system":"http://www.nlm.nih.gov/research/umls/rxnorm","code":"197"}`,
		two, `"value":4,"unit":"milligrams","code":"mg"`,
	).Replace(dosage(`"text":"Morphine for pain"`).body())
	if order, err := orderOf(ordinary, settings.FHIR{}, tables); err != nil || order != goodOrder {
		t.Errorf("got %+v, %v", order, err)
	}
	for _, e := range []edit{{"urn:mrn", "urn:county"}, {"4 EAST", "5 WEST"}, {`"197"`, `"198"`}, {`"value":4`, `"value":3`}} {
		if order, err := orderOf(strings.Replace(ordinary, e.old, e.new, 1), settings.FHIR{}, tables); err == nil {
			t.Errorf("%s: placed %+v", e.new, order)
		}
	}
}
