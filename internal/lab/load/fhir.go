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

// FHIR is a Door that posts each order as a MedicationRequest.
type FHIR struct{ *Balancer }

// Send implements Door.
func (f FHIR) Send(ctx context.Context, o client.Order) (client.Attempt, time.Duration) {
	body := fmt.Appendf(nil, medicationRequest, o.OrderID, o.OrderedAt.Format(time.RFC3339Nano), o.Patient, o.Drug, o.Cabinet, o.Quantity)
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
