package fhir

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/intake"
)

const lastUpdated = `"meta":{"lastUpdated":"2027-01-04T07:31:00Z"}`

func newWard(t *testing.T) *cell {
	return &cell{Cell: et.New(t), t: t, tables: intake.Tables{Profile: true, Schedules: map[string]intake.Schedule{
		"Q6H": {Every: "6h", Early: "2h"}, "2xQ1D": {Every: "12h", Early: "1h"},
	}}}
}

// prescription has the id o_1, that dosage, and any more members of its dispenseRequest.
func prescription(dosage, dispensing string) string {
	return strings.NewReplacer(active, active+","+lastUpdated+`,"dosageInstruction":[{`+dosage+`}]`, performer+",", dispensing).Replace(good)
}

const q6h = `"timing":{"code":{"coding":[{"code":"Q6H"}]}}`

// revision is the Q6H prescription, with that status as of that minute.
func revision(status, minute string, oldNew ...string) string {
	return strings.NewReplacer(append(oldNew, `"active"`, `"`+status+`"`, "07:31", "07:"+minute)...).Replace(prescription(q6h, ""))
}

func takenUnder(id, basedOn string) string {
	return strings.NewReplacer("o_1", id, `"order"`, `"instance-order","performer":{"reference":"Practitioner/n17"},"basedOn":[`+basedOn+`]`).Replace(good)
}

const (
	ownPath     = "/MedicationRequest/o.-1"
	byReference = `{"reference":"MedicationRequest/o.-1"}`
)

func (c *cell) terms() string {
	p, err := c.service.Prescription(c.t.Context(), c.grant, et.Hospital, "o_1")
	if err != nil {
		return err.Error()
	}
	start, _ := time.Parse(time.RFC3339, p.Start)
	end, _ := time.Parse(time.RFC3339, p.End)
	return fmt.Sprint(p.Quantity, p.EveryS, p.EarlyS, p.MaxDoses, end.Sub(start).Hours())
}

func TestAPrescriptionIsReadAndShownAsTheSameTerms(t *testing.T) {
	repeating := func(members string) string { return `"timing":{"repeat":{` + members + `}}` }
	const hourly, fourHours = `"frequency":1,"period":6,"periodUnit":"h"`, `"dispenseInterval":{"value":4,"code":"h","unit":"hours"},`
	for body, want := range map[string]string{
		prescription(q6h, ""):                                             "2 21600 7200 0 8784",
		prescription(q6h+`,"asNeededBoolean":true`, ""):                   "2 21600 0 0 8784",
		prescription(repeating(hourly+`,"count":8`), ""):                  "2 21600 7200 8 8784",
		prescription(``, fourHours+`"numberOfRepeatsAllowed":2,`):         "2 14400 0 3 8784",
		prescription(repeating(`"period":5,"periodUnit":"h"`), fourHours): "2 18000 3600 0 8784",
		prescription(repeating(`"period":3,"periodMax":4,"periodUnit":"h"`)+`,"asNeededCodeableConcept":{"text":"pain"}`, ""):                           "2 10800 0 0 8784",
		prescription(repeating(`"frequency":2,"period":1,"periodUnit":"d","boundsDuration":{"value":5,"code":"d"}`), ""):                                "2 43200 3600 0 120",
		prescription(`"timing":{"event":["2027-01-06T08:00:00Z"]}`, ""):                                                                                 "2 0 0 1 24",
		strings.Replace(prescription(q6h+`,"doseAndRate":[{"doseRange":{"low":{"value":1},"high":{"value":3}}}]`, ""), `"quantity":{"value":2}`, "", 1): "3 21600 7200 0 8784",
	} {
		c := newWard(t)
		c.tables.FHIROrderID = "urn:ehr"
		c.wantCreate(body, http.StatusCreated, `"active"`)
		c.wantCreate(body, http.StatusOK, `"active"`)
		c.want(http.MethodPut, ownPath, c.ask(http.MethodGet, ownPath, "").Body.String(), http.StatusOK, `"active"`) // Other terms would conflict.
		if got := c.terms(); got != want || c.LastAdmission() > 0 {
			t.Errorf("%s\ngave %s and %d orders, want %s", body, got, c.LastAdmission(), want)
		}
	}
}

func TestWhatAPrescriptionCannotSayIsRefusedByName(t *testing.T) {
	c := newWard(t)
	for named, body := range map[string]string{
		"timing.code":       revision("active", "31", "Q6H", "Q4H"),
		"meta.lastUpdated":  revision("active", "31", lastUpdated+",", ""),
		"nothing was held":  revision("on-hold", "31", lastUpdated+",", ""),
		"give a frequency":  prescription("", ""),
		"dispenseInterval,": prescription(`"timing":{"repeat":{"period":5,"periodUnit":"h"}}`, ""),
		"another frequency": prescription(`"timing":{"code":{"text":"Q6H"},"repeat":{"period":12,"periodUnit":"h"}}`, ""),
		"timing.event":      prescription(`"timing":{"code":{"text":"Q6H"},"event":["2027-01-06T08:00:00Z"]}`, ""),
		"dayOfWeek":         prescription(`"timing":{"code":{"text":"Q6H"},"repeat":{"dayOfWeek":["mon"]}}`, ""),
		"times of day":      prescription(`"timing":{"repeat":{"period":1,"periodUnit":"d","when":["MORN","EVE"]}},"asNeededBoolean":true`, ""),
		"needs a frequency": prescription(`"timing":{"repeat":{"count":6,"when":["HS"]}}`, ""),
		"s, min, h":         prescription("", `"dispenseInterval":{"value":1,"code":"mo"},`),
		"maxDosePerPeriod":  prescription(q6h+`,"maxDosePerPeriod":{"numerator":{"value":4}}`, ""),
		"doseQuantity":      prescription(q6h+`,"doseAndRate":[{"doseQuantity":{"value":1}}]`, ""),
		"366 days":          prescription(q6h, `"validityPeriod":{"end":"2099-01-01T00:00:00Z"},`),
		"only a date":       strings.Replace(prescription(q6h, `"validityPeriod":{"end":"2027-02-01"},`), "+01:00", "Z", 1),
		"instance-order":    strings.Replace(prescription(`"timing":{"repeat":{"count":1}}`, ""), active, active+`,"basedOn":[{"reference":"MedicationRequest/rx"}]`, 1),
		"one prescription":  takenUnder("d1", `{"reference":"CarePlan/c1"}`),
		"basedOn must":      takenUnder("d1", byReference+`,{"identifier":{"value":"rx2"}}`),
	} {
		c.wantCreate(body, http.StatusUnprocessableEntity, named)
	}
	c.want(http.MethodPut, "/MedicationRequest/another", revision("active", "31"), http.StatusBadRequest, "same prescription")
	if c.want(http.MethodGet, ownPath, "", http.StatusNotFound, ""); c.LastAdmission() > 0 {
		t.Error("an order was admitted")
	}
}

func TestAPrescriptionIsHeldResumedChangedAndStopped(t *testing.T) {
	c := newWard(t)
	put := func(body string, status int, phrase string) {
		t.Helper()
		c.want(http.MethodPut, ownPath, body, status, phrase)
	}
	c.Dispense(c.Order("plain", "p1", "d0005"))
	put(revision("active", "31"), http.StatusCreated, `"active"`)
	put(revision("on-hold", "32", "Q6H", "Q4H"), http.StatusUnprocessableEntity, "the hold is made")
	c.wantCreate(takenUnder("d1", byReference), http.StatusUnprocessableEntity, "not_prescribed")
	put(revision("active", "31"), http.StatusOK, `"on-hold"`)
	put(revision("on-hold", "33", two, `"value":3`), http.StatusOK, `"value":3`)
	put(revision("active", "33", two, `"value":3`), http.StatusUnprocessableEntity, "still held")
	put(revision("active", "34"), http.StatusOK, `"active"`)
	put(revision("stopped", "34", "Patient/p1", "Patient/p2"), http.StatusUnprocessableEntity, "another patient")
	c.wantCreate(takenUnder("d2", `{"identifier":{"value":"o_1"}}`), http.StatusCreated, `"intent":"instance-order"`)
	c.wantCreate(takenUnder("d3", byReference), http.StatusUnprocessableEntity, "too_soon")
	if dose := c.Lookup("d2"); dose.Prescription != "o_1" || dose.By != "n17" {
		t.Errorf("the dose is %+v", dose)
	}

	c.want(http.MethodGet, "/MedicationDispense?prescription=o.-1", "", http.StatusOK, `"total":3`)
	c.want(http.MethodGet, "/MedicationDispense?prescription=o.-1&status=completed&_sort=_id", "", http.StatusOK, `"total":1`)
	c.want(http.MethodGet, "/MedicationRequest?patient=p1&intent=order", "", http.StatusOK, `"total":1`)
	c.want(http.MethodGet, "/MedicationRequest?identifier=o_1", "", http.StatusOK, "dispenseInterval")
	c.want(http.MethodGet, "/MedicationRequest?identifier=o_1&status=stopped", "", http.StatusOK, `"total":0`)

	c.wantCreate(strings.Replace(takenUnder("d2", byReference), "active", "cancelled", 1), http.StatusConflict, "")
	put(revision("completed", "31", lastUpdated+",", ""), http.StatusOK, `"stopped"`)
	put(revision("active", "35"), http.StatusOK, `"stopped"`)
}

func TestAStopIsNotAcknowledgedWhileADoseMayLeave(t *testing.T) {
	c := newWard(t)
	c.wantCreate(revision("active", "31"), http.StatusCreated, "")
	c.waits, c.header = true, http.Header{"Prefer": {"wait=0"}}
	c.wantCreate(takenUnder("d1", byReference), http.StatusAccepted, "")
	c.Reply("formulary", "d1", et.Free)
	c.wantCreate(revision("stopped", "32"), http.StatusAccepted, `"status":"active"`)
	c.Reply("cabinet", "d1", et.Released)
	c.wantCreate(revision("stopped", "32"), http.StatusOK, `"status":"stopped"`)
}

func TestAReplicaThatLacksTheProfileDoesNotReleaseWhatAnotherHasPrescribed(t *testing.T) {
	c, body := newWard(t), prescription(`"timing":{"repeat":{"count":1}}`, performer+",")
	c.wantCreate(body, http.StatusCreated, "active")
	c.wantCreate(body, http.StatusOK, "active")
	c.tables.Profile = false
	c.wantCreate(body, http.StatusFailedDependency, "cancelled")
	c.tables.Profile = true
	c.wantCreate(takenUnder("d1", byReference), http.StatusCreated, "completed")
}

func TestADoseFromBeforeTheProfileIsNotPrescribedAgain(t *testing.T) {
	c, body := newWard(t), prescription(`"timing":{"repeat":{"count":1}}`, performer+",")
	c.tables.Profile = false
	c.wantCreate(body, http.StatusCreated, "completed")
	c.tables.Profile = true
	c.wantCreate(body, http.StatusOK, "completed")
	c.wantCreate(strings.Replace(body, two, `"value":1`, 1), http.StatusUnprocessableEntity, "prescribed anew")
	c.wantCreate(strings.Replace(body, "active", "on-hold", 1), http.StatusConflict, "")
}

func TestAStopWithADosesIntentStillStopsThePrescriptionWithItsID(t *testing.T) {
	c := newWard(t)
	c.wantCreate(revision("active", "31"), http.StatusCreated, "")
	c.wantCreate(revision("stopped", "32", `"order"`, `"instance-order"`), http.StatusOK, `"stopped"`)
	c.wantCreate(takenUnder("d1", byReference), http.StatusUnprocessableEntity, "not_prescribed")
	c.wantCreate(strings.Replace(takenUnder("d2", byReference), "active", "cancelled", 1), http.StatusOK, "no_order")
	if p, err := c.service.Prescription(t.Context(), c.grant, et.Hospital, "d2"); err == nil {
		t.Errorf("a dose's cancellation left %+v", p)
	}
}

func TestAWithdrawalReachesAPrescriptionWhereThereIsNoProfile(t *testing.T) {
	c := newWard(t)
	wantStatus := func(id, want string) {
		t.Helper()
		if p, err := c.service.Prescription(t.Context(), c.grant, et.Hospital, id); (err != nil) != (want == "") || err == nil && p.Status != want {
			t.Errorf("%s is %+v, %v, want %q", id, p, err, want)
		}
	}
	c.wantCreate(revision("active", "31"), http.StatusCreated, "")
	c.tables.Profile = false
	c.wantCreate(revision("on-hold", "32", lastUpdated+",", ""), http.StatusUnprocessableEntity, "on-hold")
	wantStatus("o_1", "active")
	c.wantCreate(revision("on-hold", "32"), http.StatusOK, `"on-hold"`)
	wantStatus("o_1", "held")
	c.wantCreate(revision("stopped", "33"), http.StatusOK, `"stopped"`)
	wantStatus("o_1", "stopped")

	c.wantCreate(revision("on-hold", "33", "o_1", "o_2"), http.StatusUnprocessableEntity, "on-hold")
	wantStatus("o_2", "")
	c.wantCreate(revision("stopped", "33", "o_1", "o_2"), http.StatusOK, "no_order")
	wantStatus("o_2", "stopped")
}

func TestAnUndatedHoldIsNotAcknowledgedForACancelledID(t *testing.T) {
	c := newWard(t)
	c.wantCreate(revision("active", "31"), http.StatusCreated, "")
	c.tables.Profile = false
	c.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "o_1", Why: "at another door"}}})
	c.wantCreate(revision("on-hold", "32", lastUpdated+",", ""), http.StatusUnprocessableEntity, "has a date")
	c.wantCreate(revision("on-hold", "32"), http.StatusOK, `"on-hold"`)
}
