package fhir

import (
	"net/http"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/intake"
)

var cancelled = edit{active, `"status":"cancelled","statusReason":{"text":"allergic"}`}.body()

const bareStop = `{"resourceType":"MedicationRequest","status":"stopped"}`

func TestACreateOrAnUpdateCancelsAnOrder(t *testing.T) {
	for _, way := range [][3]string{
		{http.MethodPost, "", cancelled}, {http.MethodPut, "/o.-1", cancelled}, {http.MethodPut, "?identifier=o_1", cancelled}, {http.MethodPut, "/o.-1", bareStop},
		{http.MethodPost, "", strings.ReplaceAll(cancelled, two, `"value":0.5`)},
	} {
		c := &cell{Cell: et.New(t), t: t}
		c.Offer(goodOrder)
		c.want(way[0], "/MedicationRequest"+way[1], way[2], http.StatusOK, `"id":"o.-1"`)
		c.Want("o_1", "failed cancelled")
		if why := c.Lookup("o_1").Cancellation.Why; why != "the status is cancelled: allergic" && way[2] != bareStop {
			t.Errorf("the reason is %q", why)
		}
	}
}

const fillers = `{"type":{"coding":[{"code":"FILL"}]},"value":"f9"}`

func cancelledWith(members string) string {
	return strings.Replace(cancelled, `"intent"`, members+`,"intent"`, 1)
}

func TestNothingElseInItsResourceDefeatsACancellation(t *testing.T) {
	bodies := []string{
		cancelledWith(`"contained":[{"resourceType":"PractitionerRole","code":[{"text":"doctor"}]}]`),
		cancelledWith(`"note":[{"text":"caf` + "\xe9" + `"}],"note":null,"statusChanged":7`),
		cancelledWith(`"meta":{"tag":[{"code":"SUBSETTED"}]}`),
		cancelledWith(`"dosageInstruction":[{"modifierExtension":[{"url":"urn:x"}]}]`),
	}
	for _, e := range []edit{
		{`"cancelled"`, `"entered-in-error"`}, {`"cancelled"`, `"on-hold"`}, {`"order"`, `"instance-order"`},
		{`{"text":"allergic"}`, `"allergic"`}, {`"identifier":[`, `"identifier":[` + fillers + `,`},
		{`Patient/p1`, `https://ehr.example/Patient/p1/_history/2`}, {subject, `"subject":{"display":"Jane"}`},
	} {
		bodies = append(bodies, strings.Replace(cancelled, e.old, e.new, 1))
	}
	for _, body := range bodies {
		for path, method := range map[string]string{"": http.MethodPost, "/o.-1": http.MethodPut, "?identifier=o_1": http.MethodPut} {
			c := keyedCell(t, "urn:ehr")
			c.Offer(goodOrder)
			c.want(method, "/MedicationRequest"+path, body, http.StatusOK, `"id":"o.-1"`)
			c.Want("o_1", "failed cancelled")
		}
	}
}

func TestARequestsOwnIDCountsOnlyInAnUpdateByID(t *testing.T) {
	c, body := &cell{Cell: et.New(t), t: t}, cancelledWith(`"id":"5f0c2a9e"`)
	c.Offer(goodOrder)
	c.want(http.MethodPut, "/MedicationRequest/o.-1", body, http.StatusBadRequest, "nothing was cancelled")
	c.want(http.MethodDelete, "/MedicationRequest/o.-1", "", http.StatusMethodNotAllowed, "stopped no dose")
	c.Want("o_1", "pending")
	c.wantCreate(body, http.StatusOK, `"id":"o.-1"`)
	c.want(http.MethodPut, "/MedicationRequest?identifier=urn:ehr|o_1", body, http.StatusOK, `"id":"o.-1"`)
	c.Want("o_1", "failed cancelled")
}

func TestTheResourceThatWasServedCanBeCancelled(t *testing.T) {
	for _, idType := range []string{"", "MR", "HC"} {
		c := &cell{Cell: et.New(t), t: t, tables: intake.Tables{PatientIDAuthorities: []string{"STMARY"}, PatientIDType: idType}}
		c.Offer(goodOrder)
		stopped := strings.Replace(c.ask(http.MethodGet, "/MedicationRequest/o.-1", "").Body.String(), active, `"status":"stopped"`, 1)
		c.want(http.MethodPut, "/MedicationRequest/o.-1", strings.Replace(stopped, "p1", "p2", 1), http.StatusUnprocessableEntity, "another patient")
		c.want(http.MethodPut, "/MedicationRequest/o.-1", stopped, http.StatusOK, "stopped")
		c.Want("o_1", "failed cancelled")
	}
}

func TestAnotherAssignersNumberCancelsNothing(t *testing.T) {
	c, placed := &cell{Cell: et.New(t), t: t}, identifiedBy(`{"value":"7","assigner":{"display":"CPOE"}}`)
	c.wantCreate(placed, http.StatusCreated, "completed")
	stopped := strings.Replace(placed, active, `"status":"stopped"`, 1)
	c.wantCreate(strings.Replace(stopped, "CPOE", "THEATRE", 1), http.StatusUnprocessableEntity, "another sender's")
	c.wantCreate(stopped, http.StatusConflict, "too late")
}

func TestOneReferenceOrIdentifierNamesAnAssigner(t *testing.T) {
	by := func(assigner string) string { return identifiedBy(`{"value":"7","assigner":{` + assigner + `}}`) }
	for assigner, same := range map[string]bool{
		`"reference":"Organization/x","display":"St Mary's"`:                  true,
		`"identifier":{"system":"urn:org","value":"1"},"display":"St Mary's"`: true,
		`"display":"St Mary"`:                                                true,
		`"reference":"Organization/y","display":"St Mary"`:                   false,
		`"identifier":{"system":"urn:other","value":"1"},"display":"County"`: false,
	} {
		c := &cell{Cell: et.New(t), t: t}
		c.wantCreate(by(`"reference":"Organization/x","identifier":{"system":"urn:org","value":"1"},"display":"St Mary"`), http.StatusCreated, "completed")
		if stopped := strings.Replace(by(assigner), active, `"status":"stopped"`, 1); same {
			c.wantCreate(stopped, http.StatusConflict, "too late")
		} else {
			c.wantCreate(stopped, http.StatusUnprocessableEntity, "another sender's")
		}
	}
}

func TestAHoldOfNoOrderLeavesItsIDFree(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t}
	c.wantCreate(edit{active, `"status":"on-hold"`}.body(), http.StatusUnprocessableEntity, "nothing was stopped")
	c.wantCreate(good, http.StatusCreated, "completed")
}

func TestACancellationThatMayMeanAnotherOrderChangesNothing(t *testing.T) {
	c, order := &cell{Cell: et.New(t), t: t}, goodOrder
	order.Namespace = "urn:ehr"
	c.Offer(order)
	for _, refused := range []struct {
		path, body string
		status     int
		phrase     string
	}{
		{"/o.-1", strings.ReplaceAll(cancelled, "Patient/", "Patient/not-"), 422, "another patient or namespace"},
		{"/o.-1", strings.ReplaceAll(cancelled, order.Namespace, "urn:lab"), 422, "another patient or namespace"},
		{"/o.-1", strings.ReplaceAll(cancelled, `"order"`, `"plan"`), 422, ".intent"},
		{"/o.-1", strings.ReplaceAll(cancelled, `"intent"`, `"meta":{"security":[{"code":"HTEST"}]},"intent"`), 422, ".meta.security"},
		{"/o.-1", cancelledWith(`"status":"active"`), 400, "given twice"},
		{"/o.-1", cancelledWith(`"subject":{"reference":"Patient/p2"}`), 400, "given twice"},
		{"/o.-1", cancelledWith(`"modifierExtension":[{"url":"urn:x"}]`), 400, "modifierExtension"},
		{"/o.-1", good, 422, ".status"},
		{"", bareStop, 422, ".identifier"},
		{"/o2", cancelled, 400, "the same order"},
		{"?identifier=o2", cancelled, 400, "the same order"},
		{"/" + resourceID(strings.Repeat("o_", 31)), bareStop, 400, "digest"},
	} {
		c.want(http.MethodPut, "/MedicationRequest"+refused.path, refused.body, refused.status, refused.phrase)
	}
	if c.Want("o_1", "pending"); c.LastSlot() > 0 {
		t.Error("another id was cancelled")
	}
}

func TestACancellationIsToldThatTheDoseIsLeavingOrHasLeftAndTheDispenseSaysWhen(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t}
	c.Stamps = true
	c.Offer(goodOrder)
	c.Tick(time.Second)
	c.Reply("formulary", "o_1", et.Free)
	c.wantCreate(cancelled, http.StatusAccepted, active)
	c.Tick(time.Second)
	c.Reply("cabinet", "o_1", et.Released)
	c.wantCreate(cancelled, http.StatusConflict, "too late")
	c.want(http.MethodGet, "/MedicationDispense/o.-1", "", http.StatusOK, `"whenHandedOver":"2027-01-04T08:00:01Z"`)
}

func TestARejectionSaysWhyAndItsOverrideNamesIt(t *testing.T) {
	c, order := &cell{Cell: et.New(t), t: t}, goodOrder
	order.Quantity = 5
	c.Place(order, et.Free)
	const grounds = "daily total to 5, and the limit is 4"
	c.wantCreate(edit{two, `"value":5`}.body(), http.StatusUnprocessableEntity, grounds)
	c.wantCreate(edit{two, `"value":5`}.body(), http.StatusUnprocessableEntity, "except by a pharmacist's override")
	c.want(http.MethodGet, "/MedicationRequest/o.-1", "", http.StatusOK, grounds)
	c.Commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: "o_1"}}})
	c.want(http.MethodGet, "/MedicationRequest?identifier=o_1~o", "", http.StatusOK, `"priorPrescription":{"reference":"MedicationRequest/o.-1"`)
	c.want(http.MethodPut, "/MedicationRequest/"+resourceID("o_1~o"), strings.ReplaceAll(cancelled, "o_1", "o_1~o"), http.StatusOK, "cancelled")
	c.Want("o_1~o", "failed cancelled")
}
