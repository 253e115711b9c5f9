package client

import (
	"context"

	"larchfield.example/unidose/once/onceclient"
)

// Cancellation says who first cancelled an order, when and why.
type Cancellation = onceclient.Cancellation

var (
	// ErrTooLate says that an order could not be cancelled, because its dose was released.
	ErrTooLate = onceclient.ErrTooLate
	// ErrUnsettled says that a cancellation, a hold or a stop is stored, and that an order's cabinet call was still out or in
	// doubt when the wait ended. No further attempt is made, but that one may have released the dose.
	ErrUnsettled = onceclient.ErrUnsettled
)

// Cancel stops an order, even one that has yet to arrive. With no error, no dose will be released under that id, and
// unless the answer is Unknown none was. While the order's cabinet call is out or in doubt, it waits until ctx ends.
// Compare its error with [ErrTooLate] and [ErrUnsettled]. It is safe to repeat.
func (c *Client) Cancel(ctx context.Context, hospital, orderID, why string) (Cancellation, error) {
	cancellation, err := c.generic.Cancel(ctx, hospital, orderID, why)
	return cancellation, translate(err)
}
