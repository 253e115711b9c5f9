package fhir

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// A sender is a handler that places or cancels an order. It fills in as much of that as it has read.
type sender func(w http.ResponseWriter, r *http.Request, grant once.Grant, about *pharmacy.Order) error

var errBatch = refuse(http.StatusBadRequest, r4.IssueTypeNotSupported, "a Bundle, such as a batch or a transaction, is not taken: post each MedicationRequest by itself")

func (d *door) refuseBatch(_ http.ResponseWriter, r *http.Request, grant once.Grant, _ *pharmacy.Order) error {
	return cmp.Or(d.service.MaySubmit(grant, r.PathValue("hospital")), error(errBatch))
}

// reasons has the word for each kind of issue that a resend would not mend.
var reasons = map[r4.IssueType]string{
	r4.IssueTypeStructure: "malformed", r4.IssueTypeValue: "malformed", r4.IssueTypeInvalid: "malformed", r4.IssueTypeDuplicate: "taken",
	r4.IssueTypeTooLong: "too_long", r4.IssueTypeTooCostly: "too_long", r4.IssueTypeBusinessRule: "not_due", r4.IssueTypeExpired: "expired",
	r4.IssueTypeInvariant: "conflict",
}

// notingRefusals tells the operator of a feed that is failing, since nobody may be reading its answers.
func (d *door) notingRefusals(send sender) once.Handler {
	return func(w http.ResponseWriter, r *http.Request, grant once.Grant) error {
		var order pharmacy.Order
		err := inJSON(func(w http.ResponseWriter, r *http.Request, grant once.Grant) error { return send(w, r, grant, &order) })(w, r, grant)
		if err == nil {
			return nil
		}
		if o := explain(err); o.reason() != "" {
			about := once.About{Tenant: r.PathValue("hospital"), Subject: strings.Clone(order.Patient), ID: strings.Clone(order.OrderID)} // They are parts of the body.
			d.service.NoteRefusedTask(grant, about, cmp.Or(d.service.ReasonOf(err), o.reason()), o.Error())
		}
		return err
	}
}

// reason is empty if the order has a record, if a resend may mend it, and for a bad token, which is counted elsewhere.
func (o *outcome) reason() string {
	switch issue := o.issues[0]; {
	case o.status == http.StatusServiceUnavailable && issue.Expression != nil:
		return "cannot_tell"
	case issue.Details != nil, slices.Contains([]r4.IssueType{r4.IssueTypeConflict, r4.IssueTypeTransient, r4.IssueTypeThrottled, r4.IssueTypeLogin}, issue.Code):
		return ""
	default:
		return cmp.Or(reasons[issue.Code], "unsupported")
	}
}
