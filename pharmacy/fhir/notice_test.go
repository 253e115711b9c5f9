package fhir

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/pharmacy/intake"
)

func TestAPatientsLinkTakesBothEndsFromOneKindOfNumber(t *testing.T) {
	const number, byID, byNumber = `{"system":"urn:mrn","value":"303"}`, `{"reference":"Patient/202"}`, `{"identifier":{"system":"urn:mrn","value":"404"}}`
	for _, test := range []struct {
		authorities              []string
		identifiers, other, want string
	}{
		{nil, ``, byID, "101=202"},
		{nil, `{"value":"101"},{"value":"202"}`, byID, "101=202"},
		{nil, `{"value":"303"}`, byID, ""},
		{nil, `{"value":"303"}`, `{"identifier":{"value":"404"}}`, "303=404"},
		{nil, ``, `{"identifier":{"value":"404"}}`, ""},
		{[]string{intake.PatientIDs}, number, byID, "101=202"},
		{[]string{intake.PatientIDs, "urn:mrn"}, number, byID, ""},
		{[]string{"urn:mrn"}, number, byNumber, "303=404"},
		{[]string{"urn:mrn"}, number, byID, ""},
	} {
		c, got := newWard(t), ""
		c.tables.PatientIDAuthorities = test.authorities
		body := `{"resourceType":"Patient","id":"101","identifier":[` + test.identifiers + `],"link":[{"type":"replaces","other":` + test.other + `}]}`
		code := c.ask(http.MethodPut, "/Patient/101", strings.Replace(body, `"identifier":[],`, "", 1)).Code
		for _, id := range []string{"101", "303"} {
			for _, other := range c.ReadDocket(et.Hospital, subjects.Claim(id)).Subject.GetLinked() {
				got += id + "=" + other
			}
		}
		if got != test.want || (code == http.StatusOK) != (got != "") {
			t.Errorf("%+v got %d and linked %q", test, code, got)
		}
	}
}

func TestWhatTheEndOfAnEncounterStops(t *testing.T) {
	const ofStay, later = `"encounter":{"reference":"https://ehr/Encounter/stay/_history/2"}`, `"validityPeriod":{"start":"2027-01-05T08:00:00Z"},`
	encounter := func(id, members string) [2]string {
		return [2]string{"/Encounter/" + id, `{"resourceType":"Encounter","id":"` + id + `","status":"finished","subject":{"reference":"Patient/p1"},"period":{"end":"2027-01-04T07:59:00Z"}` + members + `}`}
	}
	living := func(members string) [2]string {
		return [2]string{"/Patient/p1", `{"resourceType":"Patient","id":"p1","meta":{"lastUpdated":"2027-01-04T07:59:00Z"},` + members + `}`}
	}
	for name, test := range map[string]struct {
		visit, period string
		notice        [2]string
		want          string
	}{
		"a taper's step":   {ofStay, later, encounter("stay", ""), "stopped"},
		"by identifier":    {`"encounter":{"identifier":{"value":"V_1"}}`, later, encounter("stay", `,"identifier":[{"value":"V_1"}]`), "stopped"},
		"the next stay's":  {ofStay, later, encounter("last", ""), "active"},
		"a death":          {ofStay, later, encounter("last", `,"hospitalization":{"dischargeDisposition":{"coding":[{"code":"exp"}]}}`), "stopped"},
		"a dead Patient":   {ofStay, later, [2]string{"/Patient/p1", `{"resourceType":"Patient","id":"p1","deceasedDateTime":"2027-01-04T07:59:00Z"}`}, "stopped"},
		"a clinic's visit": {ofStay, "", encounter("clinic", `,"class":{"code":"AMB"}`), "active"},
		"a part of a stay": {ofStay, "", encounter("unit", `,"partOf":{"reference":"Encounter/stay"}`), "active"},
		"part of nothing":  {ofStay, "", encounter("stay", `,"partOf":null`), "stopped"},
		"by its number":    {`"encounter":{"reference":"Encounter/e7","identifier":{"value":"er"}}`, "", encounter("er", `,"class":{"code":"EMER"}`), "stopped"},
		"a null death":     {ofStay, "", living(`"deceasedBoolean":false,"deceasedDateTime":null`), "active"},
		"a filler":         {ofStay, "", living(`"deceasedDateTime":"9999-12-31"`), "active"},
		"another stay":     {ofStay, "", encounter("other", `,"class":{"code":"IMP"}`), "stopped"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newWard(t)
			c.wantCreate(strings.Replace(prescription(q6h, test.period), active, active+","+test.visit, 1), http.StatusCreated, `"encounter"`)
			c.want(http.MethodPut, ownPath, c.ask(http.MethodGet, ownPath, "").Body.String(), http.StatusOK, `"active"`)
			c.want(http.MethodPut, test.notice[0], test.notice[1], http.StatusOK, "")
			c.want(http.MethodGet, ownPath, "", http.StatusOK, `"status":"`+test.want)
		})
	}
	wrong := encounter("stay", "")
	newWard(t).want(http.MethodPut, wrong[0], strings.Replace(wrong[1], "finished", "entered-in-error", 1), http.StatusUnprocessableEntity, "Encounter.status")
}

func TestARemovalNamesItsOrderAsADoseNamesItsPrescription(t *testing.T) {
	const filler, uuid = `"identifier":{"type":{"coding":[{"code":"FILL"}]},"value":"f7"}`, "0c3151bd-1cbf-4d64-b04d-cd9187a4c6e0"
	for named, want := range map[string]string{
		`"reference":"MedicationRequest/d1",` + filler:   "d1",
		`"reference":"https://ehr/MedicationRequest/d1"`: "d1",
		`"identifier":{"value":"urn:uuid:` + uuid + `"}`: uuid,
		filler: "",
	} {
		c := newWard(t)
		c.tables.FHIROrderID = intake.Placer
		got := c.ask(http.MethodPost, "/MedicationDispense", `{"resourceType":"MedicationDispense","status":"completed","identifier":[{"value":"m1"}],"subject":{"reference":"Patient/p1"},
"medicationCodeableConcept":{"coding":[{"code":"d1"}]},"location":{"reference":"Location/c1"},"quantity":{"value":1},"whenHandedOver":"2027-01-04T07:59:00Z","authorizingPrescription":[{`+named+`}]}`)
		m, err := c.service.Movement(t.Context(), c.grant, et.Hospital, "m1")
		if want == "" && (got.Code != http.StatusUnprocessableEntity || err == nil) || want != "" && (err != nil || m.OrderID != want) {
			t.Errorf("%s got %d %s, and made %+v", named, got.Code, got.Body, m)
		}
	}
}

func TestOrdinaryWaysToWriteACourseAreTaken(t *testing.T) {
	const noRefills = `"numberOfRepeatsAllowed":0,`
	every := func(period, more string) string {
		return `"timing":{"repeat":{"frequency":1,"period":` + period + `,"periodUnit":"h"` + more + `}}`
	}
	for body, want := range map[string]string{
		prescription(every("6", `,"count":20`), noRefills):                              "2 21600 7200 20 8784",
		prescription(every("6", `,"boundsDuration":{"value":5,"code":"d"}`), noRefills): "2 21600 7200 0 120",
		prescription(``, noRefills):                                                     "2 0 0 1 8784",
		prescription(every("6.0", ""), ""):                                              "2 21600 7200 0 8784",
		strings.Replace(prescription(every("0.6e1", ""), ""), two, `"value":1E+1`, 1):   "10 21600 7200 0 8784",
	} {
		c := newWard(t)
		if c.wantCreate(body, http.StatusCreated, `"active"`); c.terms() != want {
			t.Errorf("%s\ngave %s, want %s", body, c.terms(), want)
		}
	}
	c := newWard(t)
	c.wantCreate(prescription(q6h, noRefills), http.StatusUnprocessableEntity, "numberOfRepeatsAllowed")
	c.wantCreate(strings.Replace(prescription(q6h, ""), two, `"value":1e999999999`, 1), http.StatusUnprocessableEntity, "quantity")
}

func TestAnUpdateWithNoStartDoesNotRestartItsDuration(t *testing.T) {
	c := newWard(t)
	for i, code := range []int{http.StatusCreated, http.StatusOK} {
		c.want(http.MethodPost, "/MedicationRequest", fmt.Sprintf(`{"resourceType":"MedicationRequest","status":"active","intent":"order","identifier":[{"value":"o_1"}],
"meta":{"lastUpdated":"2027-01-0%dT07:00:00Z"},"subject":{"reference":"Patient/p1"},"medicationCodeableConcept":{"coding":[{"code":"d1"}]},"dispenseRequest":{"quantity":{"value":%d}},
"dosageInstruction":[{"timing":{"repeat":{"period":6,"periodUnit":"h","boundsDuration":{"value":5,"code":"d"}}}}]}`, 1+i, 2-i), code, `"end":"2027-01-06T07:00:00Z"`)
		c.Tick(time.Second)
	}
}

func TestADeathIsMadeThoughALinkBesideItIsRefused(t *testing.T) {
	c := newWard(t)
	c.wantCreate(prescription(q6h, ""), http.StatusCreated, `"active"`)
	c.want(http.MethodPut, "/Patient/p1", `{"resourceType":"Patient","id":"p1","deceasedDateTime":"2027-01-04T07:59:00Z","link":[{"type":"replaces","other":{"display":"Jane"}}]}`,
		http.StatusUnprocessableEntity, "the discharge is made")
	c.want(http.MethodGet, ownPath, "", http.StatusOK, `"status":"stopped"`)
}
