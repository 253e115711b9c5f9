package api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// maxEchoedName is how much of an unknown field's name an error repeats.
const maxEchoedName = 64

func (a *api) placeOrder(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	hospital := r.PathValue("hospital")
	if err := service.Allow(grant, access.Ordering, hospital); err != nil {
		return err
	}
	if r.URL.RawQuery != "" {
		return errQuery
	}
	body, err := readJSON(w, r)
	if err != nil {
		return err
	}
	order, err := decodeOrder(hospital, r.PathValue("order_id"), body)
	if err != nil {
		return err
	}
	record, err := a.service.Place(r.Context(), grant, order, httpdoor.PreferredWait(r))
	if err != nil {
		return err
	}
	switch record.State {
	case engine.Failed:
		return &problem{Status: http.StatusFailedDependency, Detail: "the order failed, and released nothing: " + record.Reason, Order: record}
	case pharmacy.Pending, pharmacy.InDoubt:
		return writeJSON(w, http.StatusAccepted, record)
	}
	return writeJSON(w, http.StatusOK, record)
}

// decodeOrder takes the fields one by one, so that an error can name its field.
func decodeOrder(hospital, orderID string, body []byte) (pharmacy.Order, error) {
	order := pharmacy.Order{Hospital: hospital, OrderID: orderID}
	if !json.Valid(body) || !strings.HasPrefix(strings.TrimSpace(string(body)), "{") {
		return order, errNotObject
	}
	seen := make(map[string]bool, 8)
	var name string
	for t := json.NewTokenizer(body); t.Next(); {
		if t.Depth != 1 || t.Delim != 0 && t.Delim != '{' && t.Delim != '[' {
			continue
		}
		if !t.IsKey {
			if problem := setField(&order, name, t); problem != "" {
				return order, &pharmacy.FieldError{Field: name[:min(len(name), maxEchoedName)], Problem: problem}
			}
			continue
		}
		// Which of two quantities was meant is not ours to guess.
		if name = string(t.String()); seen[name] {
			return order, &pharmacy.FieldError{Field: name, Problem: "is given twice"}
		}
		seen[name] = true
	}
	return order, nil
}

func setField(order *pharmacy.Order, name string, t *json.Tokenizer) (problem string) {
	var text *string
	switch name {
	case "quantity":
		// Whatever is not a whole number becomes one that Admit refuses.
		order.Quantity, _ = strconv.ParseInt(string(t.Value), 10, 64)
		return ""
	case "hospital", "order_id":
		if !t.Value.String() || string(t.String()) != map[string]string{"hospital": order.Hospital, "order_id": order.OrderID}[name] {
			return "differs from the one in the path"
		}
		return ""
	case "patient":
		text = &order.Patient
	case "cabinet":
		text = &order.Cabinet
	case "drug":
		text = &order.Drug
	case "ordered_at":
		text = &order.OrderedAt
	default:
		// It might say "unit": "mg" or "hold": true, and the dose would leave all the same.
		return "is not a field of an order"
	}
	if t.Delim != 0 || !t.Value.String() {
		return "must be a string"
	}
	*text = string(t.String())
	return ""
}

func (a *api) getOrder(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	record, err := a.service.Get(r.Context(), grant, r.PathValue("hospital"), r.PathValue("order_id"))
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, record)
}

func (a *api) getDoses(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	doses, err := a.service.Doses(r.Context(), grant, r.PathValue("hospital"), r.PathValue("patient"), httpdoor.PreferredWait(r))
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, doses)
}
