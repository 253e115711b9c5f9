package pharmacy

import (
	"cmp"
	"time"
)

// Released is the kind of event that says that a dose has left its cabinet.
const Released = "released"

// eventOf has none for an order that a restore could not explain, since that has an incident.
func eventOf(_ order, state string) (kind string) {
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
	// Prescription is empty unless the order was taken against one.
	Prescription string `json:"prescription"`
	Incident     struct {
		Kind      string `json:"kind"`
		ExtraDose bool   `json:"extra_dose"`
	} `json:"incident"`
}

// TellsOfADose reports whether one has left that no other event tells of.
func (e *Event) TellsOfADose() bool { return e.Kind == Released || e.Incident.ExtraDose }

// Why returns the reason of a rejection or a failure, or the kind of an incident.
func (e *Event) Why() string { return cmp.Or(e.Reason, e.Incident.Kind) }
