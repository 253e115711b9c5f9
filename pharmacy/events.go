package pharmacy

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// Released is the kind of event that says that a dose has left its cabinet.
const Released = "released"

// Moved is that of a movement.
const Moved = "movement"

// eventOf has none for an order that a restore could not explain, since that has an incident.
func eventOf(o order, state string) (kind string) {
	if o.isMovement() {
		return Moved
	}
	switch state {
	case Dispensed:
		return Released
	case Rejected, Failed:
		return state
	}
	return ""
}

// An Event is one that a cell has shown.
type Event struct {
	ID       string    `json:"id"`
	Kind     string    `json:"kind"`
	At       time.Time `json:"at"`
	Hospital string    `json:"hospital"`
	// OrderID is the sender's own. If the event is of an override, Override has the id of that.
	OrderID  string `json:"order_id"`
	Override string `json:"override"`
	Patient  string `json:"patient"`
	Cabinet  string `json:"cabinet"`
	Drug     string `json:"drug"`
	Quantity int64  `json:"quantity"`
	Reason   string `json:"reason"`
	// Namespace is that of the order's id, as in an Origin.
	Namespace string `json:"namespace"`
	// Prescription is empty unless the order was taken against one.
	Prescription string `json:"prescription"`
	// Movement is zero unless the event is of one. OrderID is then its once.FactID, and OrderedAt when it happened.
	Movement struct {
		Kind    string `json:"kind"`
		OrderID string `json:"order_id"`
	} `json:"movement"`
	// Notes say what a movement has done. They are zero in one that format 13 told of.
	Notes struct {
		Effect       string `json:"effect"`
		CountedUnder string `json:"counted_under"`
	} `json:"notes"`
	OrderedAt time.Time `json:"ordered_at"`
	Incident  struct {
		Kind      string `json:"kind"`
		ExtraDose bool   `json:"extra_dose"`
	} `json:"incident"`
}

// TellsOfADose reports whether one has left that no other event tells of.
func (e *Event) TellsOfADose() bool {
	return e.Kind == Released || e.Incident.ExtraDose || e.isRemoval()
}

// isRemoval reports whether the event is of a movement that was a dose of its own. If format 13 told of it, that is known only of one that names no order.
func (e *Event) isRemoval() bool {
	if e.Kind != Moved || e.Notes.Effect != "" {
		return e.Notes.Effect == NewDose
	}
	return e.Movement.Kind == Taken && e.Movement.OrderID == ""
}

// HappenedAt is when a movement was made, which may be long before it was reported. For any other event it is At.
func (e *Event) HappenedAt() time.Time {
	if e.Kind == Moved {
		return e.OrderedAt
	}
	return e.At
}

// Course returns the prescription that the event is under, or "". A movement's sender may have given any number for that.
func (e *Event) Course() string {
	if e.Notes.Effect != "" {
		return e.Notes.CountedUnder
	}
	return e.Prescription
}

// HasFHIRSystem tells a Namespace that is a URI from the parts of an HL7 number.
func (e *Event) HasFHIRSystem() bool {
	return strings.Contains(e.Namespace, ":") && !strings.Contains(e.Namespace, "^")
}

// Why returns the reason of a rejection or a failure, or the kind of an incident or a movement.
func (e *Event) Why() string { return cmp.Or(e.Reason, e.Incident.Kind, e.Movement.Kind) }

// Note puts a movement in words, for a format that has no place for its parts. It is empty for any other event.
func (e *Event) Note() string {
	if e.Movement.Kind == "" {
		return ""
	}
	return fmt.Sprintf("%s %d at %s, of %s", e.Movement.Kind, e.Quantity, e.OrderedAt.UTC().Format(time.RFC3339), cmp.Or(e.Movement.OrderID, "no order"))
}
