package fhir

import (
	"testing"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestAnOrderOfAStayThatIsOverIsRefused(t *testing.T) {
	for stay, isTaken := range map[string]bool{
		`"id":"own","status":"in-progress"`: true,
		`"id":"own","status":"in-progress","period":{"start":"2020-01-01","end":"2099-01-01T00:00:00Z"}`: true,
		`"id":"earlier","status":"finished"`:     true,
		`"id":"own","status":"finished"`:         false,
		`"id":"own","status":"entered-in-error"`: false,
	} {
		if _, err := orderOf(during(stay), settings.FHIR{}); (err == nil) != isTaken {
			t.Errorf("%s: got %v", stay, err)
		}
	}
}

func TestTheEndOfAStayEndsItsOrder(t *testing.T) {
	const end = "2027-01-04T09:00:00Z"
	order, err := wholeOrderOf(during(`"id":"own","status":"unknown","period":{"end":"`+end+`"}`), settings.FHIR{})
	if err != nil || order.Validity == (pharmacy.Validity{}) {
		t.Errorf("got %+v, %v", order, err)
	}
}

func during(stay string) string {
	return adding(active, `"encounter":{"reference":"#own"},"contained":[{"resourceType":"Encounter",`+stay+`}]`).body()
}
