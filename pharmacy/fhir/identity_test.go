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

func TestACancellationThatGainedANumberIsNotToldThatItsOrderStopped(t *testing.T) {
	const untyped = `{"value":"rx1"}`
	stopped := func(identifiers ...string) string {
		return strings.Replace(identifiedBy(identifiers...), active, `"status":"stopped"`, 1)
	}
	c, waiting := &cell{Cell: et.New(t), t: t}, goodOrder
	waiting.OrderID, waiting.Door = "rx1", doorName
	c.Offer(waiting)
	for range 2 {
		c.wantCreate(stopped(untyped, placer), http.StatusUnprocessableEntity, "was not stopped")
	}
	ofAnother := strings.ReplaceAll(stopped(untyped, `{"type":{"coding":[{"code":"PLAC"}]},"value":"rx3"}`), "Patient/", "Patient/not-")
	c.wantCreate(ofAnother, http.StatusOK, "stopped")
	c.wantCreate(stopped(untyped), http.StatusOK, "stopped")
	c.wantCreate(stopped(untyped, placer), http.StatusOK, "stopped")
}
