package client

import (
	"context"
	"time"

	"larchfield.example/unidose/once/onceclient"
)

// Override says who overrode a rejection, when and why.
type Override = onceclient.Override

// Rejection has the facts behind a reason.
type Rejection struct {
	// Total is what the order would have brought the patient's day to, and MaxDaily the drug's limit.
	Total    int `json:"total,omitempty"`
	MaxDaily int `json:"max_daily,omitempty"`
	// OrderID and Drug are those of the latest dose that it interacts with.
	OrderID string `json:"order_id,omitempty"`
	Drug    string `json:"drug,omitempty"`
	// PrescriptionIs explains "not_prescribed", MaxDoses "course_complete" and NotBefore "too_soon".
	PrescriptionIs string    `json:"prescription_is,omitempty"`
	MaxDoses       int       `json:"max_doses,omitempty"`
	NotBefore      time.Time `json:"not_before,omitzero"`
}

// Override repeats an order that was rejected for "dose_limit", "interaction" or "too_soon", without that check, and
// returns the new order's final record. It needs the role pharmacist. An order has only one override, so this
// is safe to repeat. Its errors are as those of [Client.Place].
func (c *Client) Override(ctx context.Context, hospital, orderID, why string) (Record, error) {
	record, err := onceclient.OverrideAs(ctx, c.generic, hospital, orderID, why, stateOf)
	return record, translate(err)
}
