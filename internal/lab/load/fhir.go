package load

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/client"
)

const medicationRequest = `{"resourceType":"MedicationRequest","status":"active","intent":"order","identifier":[{"value":%q}],"authoredOn":%q,` +
	`"subject":{"reference":"Patient/%s"},"medicationCodeableConcept":{"coding":[{"code":%q}]},` +
	`"dispenseRequest":{"performer":{"reference":"Organization/%s"},"quantity":{"value":%d}}}`

// realRequest has the same values, among what a hospital's system adds.
const realRequest = `{"resourceType":"MedicationRequest","id":"e4Xb7Qm2.kT9vLw-3",` +
	`"meta":{"versionId":"1","lastUpdated":%[2]q,"profile":["http://hl7.org/fhir/us/core/StructureDefinition/us-core-medicationrequest"]},` +
	`"text":{"status":"generated","div":"<div xmlns=\"http://www.w3.org/1999/xhtml\"><p>%[4]s, once, for %[3]s</p></div>"},` +
	`"contained":[{"resourceType":"Practitioner","id":"prescriber","name":[{"family":"Okafor","given":["Ada"],"prefix":["Dr"]}]}],` +
	`"extension":[{"url":"https://ehr.example/fhir/StructureDefinition/ordering-workstation","valueString":"WS-4E-12"}],` +
	`"identifier":[{"use":"usual","value":%[1]q}],"status":"active","intent":"order",` +
	`"category":[{"coding":[{"system":"http://terminology.hl7.org/CodeSystem/medicationrequest-category","code":"inpatient","display":"Inpatient"}],"text":"Inpatient"}],` +
	`"priority":"routine","medicationCodeableConcept":{"coding":[{"system":"urn:unidose:drug","code":%[4]q,"display":"Oral tablet"}],"text":"Oral tablet"},` +
	`"subject":{"reference":"Patient/%[3]s","display":"Lindqvist, Maria"},"encounter":{"reference":"Encounter/8841207","display":"Admission"},` +
	`"authoredOn":%[2]q,"requester":{"reference":"#prescriber","display":"Dr Ada Okafor"},"recorder":{"reference":"Practitioner/55102"},` +
	`"reasonReference":[{"reference":"Condition/310558"}],` +
	`"dosageInstruction":[{"sequence":1,"text":"Once","timing":{"repeat":{"count":1}},"asNeededBoolean":false,` +
	`"route":{"coding":[{"system":"http://snomed.info/sct","code":"26643006","display":"Oral route"}],"text":"Oral"},` +
	`"doseAndRate":[{"type":{"coding":[{"system":"http://terminology.hl7.org/CodeSystem/dose-rate-type","code":"ordered"}]},` +
	`"doseQuantity":{"value":%[6]d,"unit":"tablet","system":"http://unitsofmeasure.org","code":"{tbl}"}}]}],` +
	`"dispenseRequest":{"numberOfRepeatsAllowed":0,"performer":{"reference":"Organization/%[5]s","display":"Ward cabinet"},` +
	`"quantity":{"value":%[6]d,"unit":"tablet","system":"http://unitsofmeasure.org","code":"{tbl}"}},"substitution":{"allowedBoolean":false}}`

// FHIR is a Door that posts each order as a MedicationRequest.
type FHIR struct {
	*Balancer
	// Real sends resources of 2 KB, and not the least that is an order.
	Real bool
}

// Send implements Door.
func (f FHIR) Send(ctx context.Context, o client.Order) (client.Attempt, time.Duration) {
	resource := medicationRequest
	if f.Real {
		resource = realRequest
	}
	body := fmt.Appendf(nil, resource, o.OrderID, o.OrderedAt.Format(time.RFC3339Nano), o.Patient, o.Drug, o.Cabinet, o.Quantity)
	a, pause := f.send(ctx, http.MethodPost, f.next().url+"/fhir/"+o.Hospital+"/MedicationRequest", body)
	switch a.HTTP {
	case http.StatusOK, http.StatusCreated:
		a.HTTP, a.Body = verdictOf(client.Dispensed, "")
	case http.StatusFailedDependency:
		a.HTTP, a.Body = verdictOf(client.Failed, reasonIn(a.Body))
	case http.StatusUnprocessableEntity:
		if reason := reasonIn(a.Body); reason != "" {
			a.HTTP, a.Body = verdictOf(client.Rejected, reason)
		}
	}
	return a, pause
}

func reasonIn(outcome []byte) string {
	return gjson.GetBytes(outcome, "issue.0.details.coding.0.code").Str
}
