package client

import (
	"context"
	"time"

	"larchfield.example/unidose/once/onceclient"
)

// An Event tells of an order, or of an incident. An order has one.
type Event struct {
	// ID is the same whenever the event is repeated.
	ID string `json:"id"`
	// Kind is "released", "rejected", "failed", "movement" or "incident". Pass over any other.
	Kind string    `json:"kind"`
	At   time.Time `json:"at"`
	// Order has its sender's own id. If the event is of an override, Override has the id of that.
	Order
	Override string    `json:"override,omitempty"`
	Reason   string    `json:"reason,omitempty"`
	Incident *Incident `json:"incident,omitempty"`
	// Movement is nil unless the event is of one. OrderID is then its id and "~m", and OrderedAt when it happened.
	Movement *EventMovement `json:"movement,omitempty"`
	// Notes is nil in all but a movement's event, and in one from before format 14.
	Notes *EventNotes `json:"notes,omitempty"`
}

// EventNotes say what a movement has done, as in its MovementRecord.
type EventNotes struct {
	Effect       string `json:"effect"`
	CountedUnder string `json:"counted_under,omitempty"`
	Dose         string `json:"dose,omitempty"`
}

// EventMovement has the parts of a Movement that an Order lacks.
type EventMovement struct {
	Kind    MovementKind `json:"kind"`
	Witness string       `json:"witness,omitempty"`
	OrderID string       `json:"order_id,omitempty"`
}

type (
	// An EventQuery asks for one page of a hospital's events.
	EventQuery = onceclient.EventQuery
	// An EventPage is oldest first.
	EventPage = onceclient.EventPage[Event]
)

// Events returns a hospital's next events. None is skipped, but a move or a restore may repeat one. A cursor
// that can't be continued gets a *Problem with status 410: begin again with none.
func (c *Client) Events(ctx context.Context, hospital string, q EventQuery) (EventPage, error) {
	page, err := onceclient.EventsAs[Event](ctx, c.generic, hospital, q)
	return page, translate(err)
}
