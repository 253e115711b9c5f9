package fhir

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
)

var errOnlyCancels = unprocessable(r4.IssueTypeNotSupported, root+".status",
	"must be "+withdrawingStatuses+": an update can neither place an order nor change one, and this one stopped no dose")

func (d *door) update(w http.ResponseWriter, r *http.Request, grant once.Grant, about *pharmacy.Order) error {
	if err := d.service.MayCancel(grant, r.PathValue("hospital")); err != nil {
		return err
	}
	about.OrderID = orderID(r.PathValue("id"))
	sent, err := d.readResource(w, r)
	if err != nil {
		return err
	}
	if d.withdraws(r.PathValue("hospital"), sent) {
		return d.cancel(w, r, grant, sent, about)
	}
	request, err := decode(sent)
	if err != nil {
		return err
	}
	if kindAt(d.vocabularies.Of(r.PathValue("hospital")), request.Intent) == intake.Prescription {
		return d.amend(w, r, grant, request, about)
	}
	return errOnlyCancels
}

// cancel answers with the resource that it was sent, since a token that may cancel need not be one that may read.
func (d *door) cancel(w http.ResponseWriter, r *http.Request, grant once.Grant, sent node, about *pharmacy.Order) error {
	keys, err := d.keysOf(r.PathValue("hospital"))
	if err != nil {
		return err
	}
	withdrawal, err := d.readWithdrawal(r, sent, keys)
	if err != nil {
		return err
	}
	about.OrderID = withdrawal.OrderID
	if err := resend.HeedFormerKeys(r.Context(), d.service, grant, &withdrawal.Withdrawal, withdrawal.formers); err != nil {
		return err
	}
	cancellation, err := d.withdraw(r, grant, withdrawal)
	switch {
	case errors.Is(err, pharmacy.ErrNothingHeld), errors.Is(err, resend.ErrUndatedHold):
		return unprocessable(r4.IssueTypeNotSupported, root+".status", "is on-hold, and "+err.Error())
	case errors.Is(err, once.ErrNotFound):
		return withdrawal.ifUnknown
	case err != nil:
		return err
	case cancellation.Prescription != nil && d.service.MayRead(grant, withdrawal.Hospital) == nil:
		return d.answerWith(w, cancellation.Prescription)
	}
	status, resource := http.StatusOK, map[string]json.RawMessage{}
	for _, member := range sent.members() {
		resource[strings.ToValidUTF8(member.name, "?")] = json.RawMessage(strings.ToValidUTF8(member.raw, "?"))
	}
	switch {
	case !cancellation.Settled:
		status, resource["status"] = http.StatusAccepted, json.RawMessage(`"active"`)
	case cancellation.Prescription != nil:
		resource["status"], _ = json.Marshal(statusOfPrescription(cancellation.Prescription))
	case cancellation.Unknown:
		why := concept(reasonSystem, "no_order")
		why.Text = new(pharmacy.NoOrder)
		resource["statusReason"], _ = json.Marshal(why) // It holds only text.
	case withdrawal.Holds:
		resource["status"] = json.RawMessage(`"cancelled"`)
	}
	resource["id"] = json.RawMessage(`"` + resourceID(cmp.Or(orderID(r.PathValue("id")), withdrawal.OrderID)) + `"`)
	return write(w, status, resource)
}

var errMethod = refuse(http.StatusMethodNotAllowed, r4.IssueTypeNotSupported,
	"that method changes nothing here, and stopped no dose: to cancel an order, put it with the status "+withdrawingStatuses)

// refuseMethod does not say 404, which a client would take to mean that the order is gone.
func refuseMethod(w http.ResponseWriter, _ *http.Request, _ once.Grant) error {
	w.Header().Set("Allow", "GET, PUT")
	return errMethod
}
