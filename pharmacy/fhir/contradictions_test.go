package fhir

import (
	"net/http"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestARequestThatContradictsItselfIsRefused(t *testing.T) {
	for _, e := range []edit{
		adding(two, `"code":"1","unit":"pack of 10 tablets"`),
		dosage(`"timing":{"code":{"coding":[{"code":"ONCE","display":"Once PRN"}]}}`),
		dosage(`"text":"10 mg now","doseAndRate":[{"doseQuantity":{"value":5,"unit":"mg"}}]`),
	} {
		if order, err := orderOf(e.body(), settings.FHIR{}); err == nil {
			t.Errorf("%s: placed %+v", e.new, order)
		}
	}
}

func TestAContainedMedicationsStrengthChecksTheDose(t *testing.T) {
	for strength, passes := range map[string]bool{
		`"numerator":{"value":250,"unit":"mg"},"denominator":{"value":1,"unit":"TAB"}`: true,
		`"numerator":{"value":500,"unit":"mg"},"denominator":{"value":1,"unit":"TAB"}`: false,
		`"numerator":{"value":500,"unit":"mg"},"denominator":{"value":1}`:              false,
		`"numerator":{"value":500,"unit":"mg"},"denominator":{"value":5,"unit":"mL"}`:  false,
	} {
		dose := dosage(`"doseAndRate":[{"doseQuantity":{"value":500,"unit":"mg"}}]`)
		body := strings.Replace(containing(`,"ingredient":[{"strength":{`+strength+`}}]`).body(), dose.old, dose.new, 1)
		if _, err := orderOf(body, settings.FHIR{}); (err == nil) != passes {
			t.Errorf("500 mg as two items of %s: got %v", strength, err)
		}
	}
}

func TestTheSameIDFromAnotherAssignerIsNoResend(t *testing.T) {
	from := func(assigner string) string {
		order, err := wholeOrderOf(edit{`"system":"urn:ehr"`, `"assigner":` + assigner}.body(), settings.FHIR{})
		if err != nil {
			t.Fatal(err)
		}
		return order.Occurrence
	}
	if from(`{"display":"EPIC"}`) == from(`{"display":"ORSYS"}`) || from(`{"reference":"Organization/a"}`) == from(`{"reference":"Organization/b"}`) {
		t.Error("a second system's dose would pass for a resend")
	}
}

func TestTheUsualCodesForATabletCount(t *testing.T) {
	for _, unit := range []string{`"unit":"Tablet","code":"428673006"`, `"unit":"tablet","code":"{tab}"`, `"unit":"tablet(s)"`} {
		if order, err := orderOf(adding(two, unit).body(), settings.FHIR{}); err != nil || order != goodOrder {
			t.Errorf("%s: got %+v, %v", unit, order, err)
		}
	}
}

func TestLaterBoundsDoNotHideAnOverdueEvent(t *testing.T) {
	const now, old = "2027-01-04T08:30:00Z", "2027-01-01T08:30:00Z"
	timed := func(event, start string) string {
		return dosage(`"timing":{"event":["` + event + `"],"repeat":{"boundsPeriod":{"start":"` + start + `"}}}`).body()
	}
	if _, err := orderOf(timed(now, old), settings.FHIR{}); err != nil {
		t.Errorf("an event within its bounds: %v", err)
	}
	c := &cell{Cell: et.New(t), t: t}
	c.wantCreate(timed(old, now), http.StatusUnprocessableEntity, "due over a day before")
	c.Tick(30 * time.Minute) // to now
	c.Dispense(goodOrder)
	c.wantCreate(timed(old, now), http.StatusOK, "completed")
}
