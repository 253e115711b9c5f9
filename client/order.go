package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"larchfield.example/unidose/once/onceclient"
)

// Order is one release of doses. Hospital and OrderID name it: to send it
// again, keep every field the same, OrderedAt included.
type Order struct {
	Hospital  string    `json:"hospital"`
	OrderID   string    `json:"order_id"`
	Patient   string    `json:"patient"`
	Cabinet   string    `json:"cabinet"`
	Drug      string    `json:"drug"`
	Quantity  int       `json:"quantity"`
	OrderedAt time.Time `json:"ordered_at"`
	// Prescription, unless empty, is the id of the one that it is taken against. By may say who took it.
	Prescription string `json:"prescription,omitempty"`
	By           string `json:"by,omitempty"`
}

// State is how far an order has come.
type State string

// An order is Pending or InDoubt until it reaches one of the other states,
// which never change. Only Dispensed means that a dose was released for a
// finished order.
const (
	Pending   State = "pending"
	InDoubt   State = "in_doubt"
	Dispensed State = "dispensed"
	Rejected  State = "rejected"
	Failed    State = "failed"
)

// Final reports whether the state will never change.
func (s State) Final() bool { return s == Dispensed || s == Rejected || s == Failed }

// Record is an admitted order and what became of it.
type Record struct {
	Order
	Cell string `json:"cell"`
	// Admission counts the orders that the cell has admitted.
	Admission uint64 `json:"admission"`
	// Position is the place in the serial order. It may be zero until the order has ended.
	Position uint64 `json:"position,omitempty"`
	// Moves counts the hospital's moves between cells before this order. Its orders
	// are in serial order by this, and then by Position.
	Moves uint64 `json:"moves,omitempty"`
	// AdmittedAt is the cell's time when it admitted the order. Its dose counts toward
	// the patient's limits for 24 hours from then.
	AdmittedAt time.Time `json:"admitted_at"`
	State      State     `json:"state"`
	Reason     string    `json:"reason,omitempty"`
	DailyTotal int       `json:"daily_total,omitempty"`
	// Deferred is "released, not yet billed" while a pending order waits for billing to return.
	Deferred string `json:"deferred,omitempty"`
	// PlacedBy is the name of the token that first sent the order.
	PlacedBy string `json:"placed_by,omitempty"`
	// Replies holds each outside system's reply, as the system gave it.
	Replies map[string]json.RawMessage `json:"replies"`
	// Resolutions holds what people said of this order's calls in doubt.
	Resolutions []Resolved `json:"resolutions,omitempty"`
	// Cancellation is there if the order has failed with the reason "cancelled".
	Cancellation *Cancellation `json:"cancellation,omitempty"`
	// Rejection is there if the order was rejected by a check of the chart or of its prescription.
	Rejection *Rejection `json:"rejection,omitempty"`
	// Overrides and Override are there in an override. The first is the id of the rejected order.
	Overrides string    `json:"overrides,omitempty"`
	Override  *Override `json:"override,omitempty"`
	// Incidents counts the order's. Unless it is zero, a dose may have left that the record does not show: read
	// [Client.IncidentsOf] before you order it again. It comes beside the record, and not in a list or an export.
	Incidents int `json:"-"`
	// OverriddenBy comes in the same way. It is the id of a rejected order's last override, whose dose may have left.
	OverriddenBy string `json:"-"`
}

// SetIncidents is called by the client.
func (r *Record) SetIncidents(count int) { r.Incidents = count }

// SetOverriddenBy is called by the client.
func (r *Record) SetOverriddenBy(id string) { r.OverriddenBy = id }

// Doses is what a patient was given in the last 24 hours, by orders up to a
// position of the cell.
type Doses struct {
	Cell     string `json:"cell"`
	Position uint64 `json:"position"`
	Doses    []Dose `json:"doses"`
}

// Dose is one release for a patient.
type Dose struct {
	OrderID   string    `json:"order_id"`
	Drug      string    `json:"drug"`
	Quantity  int       `json:"quantity"`
	OrderedAt time.Time `json:"ordered_at"`
	// AdmittedAt is when the dose began to count.
	AdmittedAt time.Time `json:"admitted_at"`
}

// Place sends an order, again and again if need be, and returns its final
// record: dispensed, rejected or failed. A *Problem means that the order was
// not admitted by this request. After any other error the order's fate is
// unknown: place the same order again.
func (c *Client) Place(ctx context.Context, order Order) (Record, error) {
	record, err := onceclient.SubmitAs(ctx, c.generic, order.Hospital, order.OrderID, new(bodyOf(order)), stateOf)
	return record, translate(err)
}

// An orderBody is an order without what its path says.
type orderBody struct {
	Patient   string    `json:"patient"`
	Cabinet   string    `json:"cabinet"`
	Drug      string    `json:"drug"`
	Quantity  int       `json:"quantity"`
	OrderedAt time.Time `json:"ordered_at"`

	Prescription string `json:"prescription,omitempty"`
	By           string `json:"by,omitempty"`
}

func bodyOf(o Order) orderBody {
	return orderBody{o.Patient, o.Cabinet, o.Drug, o.Quantity, o.OrderedAt, o.Prescription, o.By}
}

func stateOf(record *Record) onceclient.State { return onceclient.State(record.State) }

// Get returns an order's record, in any state. An unknown order is a *Problem
// with status 404.
func (c *Client) Get(ctx context.Context, hospital, orderID string) (Record, error) {
	record, err := onceclient.GetAs[Record](ctx, c.generic, hospital, orderID)
	return record, translate(err)
}

// Doses returns a patient's doses of the last 24 hours.
func (c *Client) Doses(ctx context.Context, hospital, patient string) (Doses, error) {
	var doses Doses
	path := "/v1/hospitals/" + url.PathEscape(hospital) + "/patients/" + url.PathEscape(patient) + "/doses"
	err := c.Do(ctx, http.MethodGet, path, nil, &doses)
	return doses, err
}
