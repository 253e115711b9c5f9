package fhir

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func dosage(members string) edit { return adding(active, `"dosageInstruction":[{`+members+`}]`) }

func repeating(members string) edit { return dosage(`"timing":{"repeat":{` + members + `}}`) }

func TestAnythingButOneDoseIsRefusedByName(t *testing.T) {
	const first, timing = ".dosageInstruction[0]", ".dosageInstruction[0].timing"
	for _, c := range []struct {
		edit
		named string
	}{
		{repeating(`"frequency":3,"period":1,"periodUnit":"d"`), timing + ".repeat.frequency"},
		{repeating(`"frequency":1,"period":1,"periodUnit":"d"`), timing + ".repeat.period"},
		{repeating(`"count":21`), timing + ".repeat.count"},
		{repeating(`"_count":{"extension":[{"url":"urn:x"}]}`), timing + ".repeat.count"},
		{repeating(`"boundsDuration":{"value":7,"code":"d"}`), timing + ".repeat.boundsDuration"},
		{repeating(`"boundsPeriod":{"start":"2027-01-04","end":"2027-01-11"}`), timing + ".repeat.boundsPeriod"},
		{repeating(`"when":["HS"]`), timing + ".repeat.when"},
		{repeating(`"extension":[{"url":"urn:cycle"}]`), timing + ".repeat.extension"},
		{dosage(`"timing":{"code":{"coding":[{"code":"BID"}]}}`), timing + ".code"},
		{dosage(`"timing":{"code":{"text":"nightly"}}`), timing + ".code"},
		{dosage(`"timing":{"event":["2027-01-04T08:30:00Z","2027-01-04T20:30:00Z"]}`), timing + ".event"},
		{dosage(`"asNeededBoolean":true`), first + ".asNeededBoolean"},
		{dosage(`"asNeededCodeableConcept":{"text":"pain"}`), first + ".asNeededCodeableConcept"},
		{dosage(`"text":"2 tablets three times a day for a week"`), first + ".text"},
		{dosage(`"additionalInstruction":[{"coding":[{"code":"421769005"}]}]`), first + ".additionalInstruction[0]"},
		{dosage(`"doseAndRate":[{"doseQuantity":{"value":1,"unit":"tablet"}}]`), first + ".doseAndRate[0].doseQuantity.value"},
		{dosage(`"doseAndRate":[{"doseQuantity":{"value":2,"unit":"mg"}}]`), first + ".doseAndRate[0].doseQuantity"},
		{dosage(`"doseAndRate":[{"doseRange":{"low":{"value":1}}}]`), first + ".doseAndRate[0].doseRange"},
		{dosage(`"doseAndRate":[{"rateQuantity":{"value":1}}]`), first + ".doseAndRate[0].rateQuantity"},
		{dosage(`"sequence":1},{"sequence":2`), ".dosageInstruction"},
		{adding(performer, `"expectedSupplyDuration":{"value":7}`), ".dispenseRequest.expectedSupplyDuration"},
		{adding(two, `"unit":"doses"`), ".dispenseRequest.quantity"},
		{edit{two, `"value":"2"`}, ".dispenseRequest.quantity.value"},
		{adding(active, `"note":[{"text":"hold until the INR is back"}]`), ".note[0]"},
		{adding(active, `"category":[{"coding":[{"code":"discharge"}]}]`), ".category"},
		{adding(active, `"courseOfTherapyType":{"coding":[{"code":"continuous"}]}`), ".courseOfTherapyType"},
		{adding(active, `"priorPrescription":{"reference":"MedicationRequest/o0"}`), ".priorPrescription"},
		{adding(active, `"meta":{"tag":[{"code":"SUBSETTED"}]}`), ".meta.tag"},
		{adding(active, `"extension":[{"url":"http://hl7.org/fhir/5.0/StructureDefinition/extension-MedicationRequest.effectiveDosePeriod"}]`), ".extension[0]"},
		{adding(active, `"meta":{"tag":[{"code":" HTEST"}]}`), ".meta.tag"},
		{adding(active, `"extension":[{"url":"http://hl7.org/fhir/StructureDefinition/request-doNotPerform","valueBoolean":true}]`), ".extension[0]"},
		{adding(active, `"extension":[{"url":"http://hl7.org/fhir/StructureDefinition/request-replaces","valueReference":{"reference":"MedicationRequest/o0"}}]`), ".extension[0]"},
		{adding(active, `"contained":[{"resourceType":"Medication","id":"other"}]`), ".contained[0]"},
		{containing(`,"ingredient":[{"isActive":true},{"isActive":true}]`), ".contained[0].ingredient"},
		{containing(`,"amount":{}`), ".contained[0].amount"},
		{containing(`,"dose":1`), ".contained[0].dose"},
		{edit{subject, `"subject":{"identifier":{"type":{"coding":[{"code":"SS"}]},"value":"p1"}}`}, ".subject"},
	} {
		_, err := orderOf(c.body(), settings.FHIR{})
		if err == nil {
			t.Errorf("%s: was accepted", c.new)
		} else if issues := explain(err).issues; len(issues) != 1 || !slices.Equal(issues[0].Expression, []string{root + c.named}) {
			t.Errorf("%s: got %d issues, first %q, want one at %s", c.new, len(issues), err, c.named)
		}
	}
}

func TestAnOrdinaryRequestForOneDoseNowPasses(t *testing.T) {
	tables := intake.Tables{
		Hospitals: []string{"h1"}, HarmlessPhrases: []string{"pain"},
		Drugs: []intake.Drug{{ID: "d0003", Codes: []string{"urn:unidose:drug|d0003"}, PerItem: map[string]string{"TAB": "1", "mg": "500"}}},
	}
	for _, e := range []edit{
		dosage(`"text":"Take 2 tablets (1000 mg) by mouth once","route":{"text":"oral"},"asNeededBoolean":false,` +
			`"doseAndRate":[{"doseQuantity":{"value":1000,"unit":"mg","code":"mg"}}],"timing":{"event":["2027-01-04T07:30:00Z"],"code":{"text":"Once"}}`),
		repeating(`"count":1,"frequency":1,"period":1,"periodUnit":"d","boundsPeriod":{"start":"2027-01-04","end":"2027-01-06"}`),
		adding(active, `"category":[{"coding":[{"code":"inpatient"}]}],"requester":{"reference":"#dr"},"reasonCode":[{"text":"pain"}],`+
			`"contained":[{"resourceType":"Practitioner","id":"dr"}],"substitution":{"allowedBoolean":false}`),
	} {
		if order, err := orderOf(e.body(), settings.FHIR{}, tables); err != nil || order != goodOrder {
			t.Errorf("%s: got %+v, %v", e.new, order, err)
		}
	}
}

func TestAnNDCHasOneSpelling(t *testing.T) {
	for _, code := range []string{"0002-1433-80", "00002-1433-80", "00002143380"} {
		body := edit{`"urn:unidose:drug","code":"d0003"`, `"http://hl7.org/fhir/sid/ndc","code":"` + code + `"`}.body()
		if order, err := orderOf(body, settings.FHIR{}); err != nil || order.Drug != "00002143380" {
			t.Errorf("%s: got %+v, %v", code, order, err)
		}
	}
}

func TestSiblingTextsMayWordOneDoseDifferently(t *testing.T) {
	if _, err := orderOf(dosage(`"text":"2 tablets PO once","patientInstruction":"Take two tablets now"`).body(), settings.FHIR{}); err != nil {
		t.Error(err)
	}
}

func TestRepetitionsMayNotEachTellOfADose(t *testing.T) {
	refuseEach(t, []edit{
		adding(active, `"note":[{"text":"2 tablets now"},{"text":"2 tablets now"}]`),
		dosage(`"additionalInstruction":[{"text":"one dose now"},{"text":"one dose"}]`),
	})
}

func TestADayWithNoMidnightBeginsWhenTheClocksAreChanged(t *testing.T) {
	havana := intake.Tables{Hospitals: []string{"h1"}, TimeZone: "America/Havana"}
	order, err := wholeOrderOf(dosage(`"timing":{"event":["2027-03-14"]}`).body(), settings.FHIR{}, havana)
	if want := time.Date(2027, 3, 14, 5, 0, 0, 0, time.UTC); err != nil || order.Validity.NotBeforeNS != want.UnixNano() {
		t.Errorf("it is due from %v: %v", time.Unix(0, order.Validity.NotBeforeNS).UTC(), err)
	}
}
