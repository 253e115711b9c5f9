package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"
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
	Cell     string `json:"cell"`
	Position uint64 `json:"position"`
	// Moves counts the hospital's moves between cells before this order. Its orders
	// are in serial order by this, and then by Position.
	Moves uint64 `json:"moves,omitempty"`
	// AdmittedAt is the cell's time when it admitted the order. Its dose counts toward
	// the patient's limits for 24 hours from then.
	AdmittedAt time.Time `json:"admitted_at"`
	State      State     `json:"state"`
	Reason     string    `json:"reason,omitempty"`
	DailyTotal int       `json:"daily_total,omitempty"`
	// PlacedBy is the name of the token that first sent the order.
	PlacedBy string `json:"placed_by,omitempty"`
	// Replies holds each outside system's reply, as the system gave it.
	Replies map[string]json.RawMessage `json:"replies"`
	// Resolutions holds what people said of this order's calls in doubt.
	Resolutions []Resolved `json:"resolutions,omitempty"`
}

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

// Status is one replica's own view.
type Status struct {
	Name     string `json:"name"`
	Cell     string `json:"cell"`
	Role     string `json:"role"` // "leader", "follower" or "recovering"
	InFlight int    `json:"in_flight"`
	InDoubt  int    `json:"in_doubt"`
	// Halt, unless empty, says why the cell serves nobody until its operator acts.
	Halt string `json:"halt,omitempty"`
	// DiskLoss is "set_aside", "blank" or "rolled_back" until a replica that has lost its disk has caught up.
	DiskLoss string `json:"disk_loss,omitempty"`
	// Fence is nil unless the cell has forgotten something.
	Fence *Fence `json:"fence,omitempty"`
}

// Fence is the evidence that a cell has forgotten something.
type Fence struct {
	// Position is that of the newest order that the cell had when it was fenced.
	Position uint64 `json:"position"`
	// Witnesses has the last that each saw of the history which the cell lacks.
	Witnesses []struct {
		Name     string    `json:"name"`
		Entry    uint64    `json:"entry"`
		Position uint64    `json:"position"`
		At       time.Time `json:"at"`
	} `json:"witnesses"`
}

// Problem is an error that a replica answered with (RFC 9457).
type Problem struct {
	Status int    `json:"status"`
	Type   string `json:"type"`
	Title  string `json:"title"`
	Detail string `json:"detail"`
	// Order is the record of a failed order.
	Order *Record `json:"order,omitempty"`
}

func (p *Problem) Error() string {
	text := fmt.Sprintf("%d %s", p.Status, http.StatusText(p.Status))
	if p.Detail != "" {
		text += ": " + p.Detail
	}
	return text
}
