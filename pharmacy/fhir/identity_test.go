package fhir

import (
	"net/http"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func identifiedBy(identifiers ...string) string {
	return edit{identifier, `"identifier":[` + strings.Join(identifiers, ",") + `]`}.body()
}

func TestAFillersNumberNamesNoNewOrderAndNoCancellation(t *testing.T) {
	c, body := &cell{Cell: et.New(t), t: t}, identifiedBy(fillers)
	c.wantCreate(body, http.StatusUnprocessableEntity, "placer's number")
	c.wantCreate(strings.Replace(body, active, `"status":"stopped"`, 1), http.StatusUnprocessableEntity, "placer's number")

	earlier := goodOrder // An earlier build took it.
	earlier.OrderID, earlier.Door = "f9", doorName
	c.Dispense(earlier)
	c.wantCreate(body, http.StatusOK, "completed")
	c.wantCreate(identifiedBy(fillers, placer), http.StatusUnprocessableEntity, "may have dispensed")
}

func TestAnOrderThatGainsAPlacersNumberIsNotPlacedAgain(t *testing.T) {
	const untyped = `{"value":"rx1"}`
	c, both := &cell{Cell: et.New(t), t: t}, identifiedBy(untyped, placer)
	c.wantCreate(identifiedBy(untyped), http.StatusCreated, "completed")
	c.wantCreate(both, http.StatusUnprocessableEntity, "may have dispensed")
	c.wantCreate(identifiedBy(untyped, fillers), http.StatusUnprocessableEntity, "may have dispensed")
	c.wantCreate(strings.Replace(both, "08:30", "08:31", 1), http.StatusCreated, "completed") // It is the next dose.
}

func TestAHeldOrderIsResumedUnderANewIDThoughItKeepsItsFirstNumber(t *testing.T) {
	const untyped = `{"value":"rx1"}`
	c, waiting := &cell{Cell: et.New(t), t: t}, goodOrder
	waiting.OrderID, waiting.Door = "rx1", doorName
	c.Offer(waiting)
	c.wantCreate(identifiedBy(untyped, placer), http.StatusUnprocessableEntity, "may have dispensed")
	c.wantCreate(strings.Replace(identifiedBy(untyped), active, `"status":"on-hold"`, 1), http.StatusOK, "cancelled")
	c.wantCreate(identifiedBy(untyped, placer), http.StatusCreated, "completed")
}

func stoppedBy(identifiers ...string) string {
	return strings.Replace(identifiedBy(identifiers...), active, `"status":"stopped"`, 1)
}

func TestACancellationThatGainedANumberStopsItsOrder(t *testing.T) {
	const untyped = `{"value":"rx1"}`
	c, waiting := &cell{Cell: et.New(t), t: t}, goodOrder
	waiting.OrderID, waiting.Door = "rx1", doorName
	c.Offer(waiting)
	ofAnother := strings.ReplaceAll(stoppedBy(untyped, `{"type":{"coding":[{"code":"PLAC"}]},"value":"rx3"}`), "Patient/", "Patient/not-")
	c.wantCreate(ofAnother, http.StatusOK, "stopped")
	c.Want("rx1", "pending")
	c.wantCreate(stoppedBy(untyped, placer), http.StatusOK, "stopped")
	c.Want("rx1", "failed cancelled")
}

func TestASecondNumberNamesAnOrderUnlessItIsGivenAsAnID(t *testing.T) {
	const untyped = `{"value":"rx1"}`
	c := &cell{Cell: et.New(t), t: t}
	c.wantCreate(identifiedBy(untyped, fillers, placer), http.StatusCreated, "completed")
	c.wantCreate(identifiedBy(untyped), http.StatusUnprocessableEntity, "may have dispensed")
	c.wantCreate(stoppedBy(untyped), http.StatusConflict, "too late")
	c.want(http.MethodPut, "/MedicationRequest?identifier=f9", stoppedBy(fillers), http.StatusConflict, "too late")
	c.want(http.MethodPut, "/MedicationRequest?identifier=f9", bareStop, http.StatusOK, "stopped")
	c.want(http.MethodPut, "/MedicationRequest/f9", bareStop, http.StatusOK, "stopped")
	c.wantCreate(stoppedBy(strings.Replace(fillers, "FILL", "PLAC", 1)), http.StatusOK, "stopped")
}

func TestAnAssignerIsKnownByTheSurestNameThatBothGive(t *testing.T) {
	const north, south = `"identifier":{"system":"urn:org","value":"n"}`, `"identifier":{"system":"urn:org","value":"s"}`
	by := func(names string) string { return `{"value":"7","assigner":{` + names + `}}` }
	for _, pair := range []struct {
		a, b   string
		status int
	}{
		{by(`"reference":"Organization/1"`), by(`"reference":"Organization/1/_history/2"`), http.StatusConflict},
		{by(`"reference":"Organization/1"`), by(`"reference":"https://ehr.example/Organization/1"`), http.StatusConflict},
		{by(`"reference":"Organization/1"`), by(`"display":"North"`), http.StatusConflict},
		{by(`"display":"NORTH "`), by(`"display":"North"`), http.StatusConflict},
		{`{"value":"7","system":"urn:north"}`, by(north), http.StatusConflict},
		{by(`"reference":"Organization/1",` + north), by(`"reference":"Organization/1",` + south), http.StatusUnprocessableEntity},
		{by(`"reference":"https://n.example/Organization/1"`), by(`"reference":"https://s.example/Organization/1"`), http.StatusUnprocessableEntity},
	} {
		for order, cancellation := range map[string]string{pair.a: pair.b, pair.b: pair.a} {
			c := &cell{Cell: et.New(t), t: t}
			c.wantCreate(identifiedBy(order), http.StatusCreated, "completed")
			c.wantCreate(stoppedBy(cancellation), pair.status, "cancel")
		}
	}
}

func TestTheCancellationOfARefusedOrderStopsNoOtherAssigners(t *testing.T) {
	const cpoes, theatres = `{"value":"7","system":"urn:cpoe"}`, `{"value":"7","assigner":{"display":"THEATRE"}}`
	c := &cell{Cell: et.New(t), t: t}
	c.wantCreate(identifiedBy(cpoes), http.StatusCreated, "completed")
	c.wantCreate(identifiedBy(theatres), http.StatusUnprocessableEntity, "duplicate")
	c.wantCreate(stoppedBy(theatres), http.StatusUnprocessableEntity, "another sender's")
	c.wantCreate(stoppedBy(`{"value":"7","assigner":{"display":"CPOE"}}`), http.StatusConflict, "too late")
}

func TestARenumberedRequestIsItsOrderAsAResendAndAsACancellation(t *testing.T) {
	const asPlacers, wards = `"type":{"coding":[{"code":"PLAC"}]},`, `"value":"w5","assigner":{"reference":"Organization/ward"}}`
	const cpoes = `{` + asPlacers + `"value":"p5","assigner":{"reference":"Organization/cpoe"}}`
	for _, first := range [][]string{{"{" + wards}, {"{" + asPlacers + wards, fillers}} {
		c := &cell{Cell: et.New(t), t: t}
		c.wantCreate(identifiedBy(first...), http.StatusCreated, "completed")
		c.wantCreate(identifiedBy(cpoes, "{"+wards), http.StatusUnprocessableEntity, "may have dispensed")
		c.wantCreate(stoppedBy(cpoes, "{"+wards), http.StatusConflict, "too late")
	}
}

func TestAURLThatNamesASecondNumberLeavesThatIDFree(t *testing.T) {
	for _, path := range []string{"?identifier=f9", "/f9"} {
		c := &cell{Cell: et.New(t), t: t}
		c.Offer(goodOrder)
		c.want(http.MethodPut, "/MedicationRequest"+path, stoppedBy(placer, fillers), http.StatusOK, "stopped")
		if c.Want("o_1", "failed cancelled"); !c.IsFree(et.Hospital, "f9") {
			t.Errorf("%s took the filler's number as an id", path)
		}
	}
}

func TestAURLFindsASecondNumberOnlyByItsOwnSystem(t *testing.T) {
	of := func(system, identifier string) string {
		return `{"type":{"coding":[{"code":"` + system + `"}]},"system":"urn:` + system + `","value":"` + identifier + `"}`
	}
	for system, status := range map[string]int{"urn:FILL": http.StatusConflict, "urn:PLAC": http.StatusOK} {
		c := &cell{Cell: et.New(t), t: t}
		c.wantCreate(identifiedBy(of("PLAC", "p1"), of("FILL", "f9")), http.StatusCreated, "completed")
		c.want(http.MethodPut, "/MedicationRequest?identifier="+system+"|f9", bareStop, status, "")
	}
}

func TestARenumberedResendIsKnownThoughItsSystemOrItsTablesAreNew(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t}
	c.wantCreate(identifiedBy(`{"value":"rx1"}`), http.StatusCreated, "completed")
	c.wantCreate(identifiedBy(`{"value":"rx1","system":"urn:rx"}`, placer), http.StatusUnprocessableEntity, "may have dispensed")
	c.tables.Wards = map[string]string{"c1": "c2"}
	c.wantCreate(identifiedBy(`{"value":"rx1"}`, placer), http.StatusUnprocessableEntity, "may have dispensed")
}
