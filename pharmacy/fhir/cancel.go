package fhir

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

var (
	errOnlyCancels = unprocessable(r4.IssueTypeNotSupported, root+".status", "must be cancelled or stopped: an update can neither place an order nor change one")
	errOtherID     = refuse(http.StatusBadRequest, r4.IssueTypeInvalid, "the URL, the resource's id and its identifier must name the same order, and the URL may have no parameter but identifier")
)

func (m *medicationRequest) cancels() bool { return m.Status == "cancelled" || m.Status == "stopped" }

func (d *door) update(w http.ResponseWriter, r *http.Request, grant once.Grant, about *pharmacy.Order) error {
	if err := d.service.MayCancel(grant, r.PathValue("hospital")); err != nil {
		return err
	}
	request, _, err := d.readResource(w, r)
	if err != nil {
		return err
	}
	if !request.cancels() {
		return errOnlyCancels
	}
	return d.cancel(w, r, grant, request, about)
}

// cancel answers with the resource that it was sent, since a token that may cancel need not be one that may read.
func (d *door) cancel(w http.ResponseWriter, r *http.Request, grant once.Grant, request *medicationRequest, about *pharmacy.Order) error {
	order, err := d.readCancellation(r, request)
	if about.OrderID = order.OrderID; err != nil {
		return err
	}
	why := intake.Why("the status is "+request.Status, strings.Join(strings.Fields(strings.Join(wordings(request.StatusReason), " ")), " "))
	cancellation, err := d.service.Cancel(r.Context(), grant, order, why, once.PreferredWait(r))
	if err != nil {
		return err
	}
	status := http.StatusOK
	if !cancellation.Settled {
		status, request.members["status"] = http.StatusAccepted, json.RawMessage(`"active"`)
	}
	request.members["id"] = json.RawMessage(`"` + resourceID(order.OrderID) + `"`)
	return write(w, status, request.members)
}

// readCancellation reads only what says which order is meant. The rest describes a dose that
// is no longer wanted, and to refuse the resource for that would let the dose leave.
func (d *door) readCancellation(r *http.Request, request *medicationRequest) (pharmacy.Order, error) {
	inURL := r.PathValue("id")
	order := pharmacy.Order{Hospital: r.PathValue("hospital"), OrderID: orderID(inURL)}
	t := &translation{Draft: d.vocabularies.Of(order.Hospital).NewDraft(), medicationRequest: request}
	t.refuseWhatIsNoOrder()
	if request.members["subject"] != nil {
		order.Patient = t.patient(order.Hospital)
	}
	if len(request.Identifier) > 0 || inURL == "" {
		order.OrderID, order.Origin, _ = t.identify()
	}
	if err := t.refusal(); err != nil {
		return order, err
	}
	namesAnother := func(id string) bool {
		return id != "" && id != resourceID(order.OrderID) && orderID(id) != order.OrderID
	}
	query, err := parseQuery(r.URL.RawQuery)
	switch {
	case slices.ContainsFunc([]string{inURL, text(request.Id)}, namesAnother):
		return order, errOtherID
	case err != nil, len(query) > 0 && !names(query.Encode(), r4.Identifier{System: &order.Namespace, Value: &order.OrderID}):
		return order, errOtherID
	case len(request.Identifier) == 0 && digestID.MatchString(inURL):
		return order, errDigest
	}
	return order, nil
}
