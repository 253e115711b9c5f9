package fhir

import (
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func refuseEach(t *testing.T, edits []edit, tables ...intake.Tables) {
	t.Helper()
	for _, e := range edits {
		if order, err := orderOf(e.body(), settings.FHIR{}, tables...); err == nil {
			t.Errorf("%s: placed %+v", e.new, order)
		}
	}
}

func TestEveryWordingOfAUnitMustBeKnownToMeanTheSame(t *testing.T) {
	refuseEach(t, []edit{
		{two, `"value":500,"code":"mg","unit":"µg"`}, {two, `"value":500,"code":"mg","unit":"mg/kg"`},
		adding(two, `"code":"EA","_code":{"extension":[{"url":"http://hl7.org/fhir/StructureDefinition/originalText","valueString":"box of 10"}]}`),
	}, intake.Tables{Hospitals: []string{"h1"}, Drugs: []intake.Drug{{ID: "d0003", Codes: []string{"urn:unidose:drug|d0003"}, PerItem: map[string]string{"mg": "5"}}}})
}

func TestADoseThatCannotBeTurnedIntoItemsIsRefused(t *testing.T) {
	refuseEach(t, []edit{dosage(`"doseAndRate":[{"doseQuantity":{"value":5,"unit":"mg"}}]`), dosage(`"text":"5 mg once"`)})
}

func TestEveryCodingAndTextOfAConceptIsRead(t *testing.T) {
	refuseEach(t, []edit{
		dosage(`"text":"one dose now and one dose with food"`),
		dosage(`"additionalInstruction":[{"coding":[{"code":"Q6H","display":"with food"}]}]`),
		adding(active, `"reasonCode":[{"text":"only if in pain"}]`),
		adding(active, `"category":[{"text":"Discharge"}]`),
		adding(active, `"courseOfTherapyType":{"coding":[{"code":"acute"},{"code":"continuous"}]}`),
	})
}

func TestAnIdentifierOfAnotherTypeIsNotThePatient(t *testing.T) {
	identified := func(members string) edit {
		return edit{subject, `"subject":{"identifier":{"value":"p1",` + members + `}}`}
	}
	refuseEach(t, []edit{
		identified(`"type":{"coding":[{"system":"http://hl7.org/fhir/v2/0203","code":"SS"}]}`),
		identified(`"type":{"text":"Visit number"}`),
		identified(`"type":{"coding":[{"code":"SS"},{"code":"MR"}]}`),
		identified(`"type":{"coding":[{"code":"MR"}],"text":"Visit number"}`),
		identified(`"system":"http://hl7.org/fhir/sid/us-ssn"`),
		identified(`"use":"old"`),
	})
	usual := identified(`"use":"usual","type":{"coding":[{"system":"http://hl7.org/fhir/v2/0203","code":"MR","display":"Medical record number"}],"text":"MRN"}`)
	if order, err := orderOf(usual.body(), settings.FHIR{}); err != nil || order != goodOrder {
		t.Errorf("got %+v, %v", order, err)
	}
}

func TestAStrengthThatCastsDoubtOnTheQuantityIsRefused(t *testing.T) {
	oneMGIn := func(unit string) edit {
		return containing(`,"ingredient":[{"strength":{"numerator":{"value":1,"unit":"mg"},"denominator":{"value":1,"unit":"` + unit + `"}}}]`)
	}
	refuseEach(t, []edit{oneMGIn("mL")})
	for mg, passes := range map[string]bool{"1": true, "10": false} {
		tables := intake.Tables{Hospitals: []string{"h1"}, Drugs: []intake.Drug{{ID: "d0003", Codes: []string{"urn:unidose:drug|d0003", "|d0003"}, PerItem: map[string]string{"TAB": "1", "mg": mg}}}}
		if _, err := orderOf(oneMGIn("TAB").body(), settings.FHIR{}, tables); (err == nil) != passes {
			t.Errorf("tablets of 1 mg from a bin of %s mg: got %v", mg, err)
		}
	}
}
