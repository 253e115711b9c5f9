package client

import (
	"context"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/once/onceclient"
)

// An Outcome is an order's final record, or else the error that Place would have returned.
type Outcome struct {
	State State
	// Record is JSON, which can be decoded into a [Record].
	Record []byte
	Err    error
	// These are as in a [Record].
	Incidents    int
	OverriddenBy string
}

// A Receiver hears of a Feed's orders, under the rules of [onceclient.Receiver].
type Receiver[T any] struct {
	// Attempted, if set, is shown every attempt, and reports whether to go on with the order.
	Attempted func(tag T, attempt Attempt) (goOn bool)
	// Ended is called once for each order.
	Ended func(tag T, outcome Outcome)
}

// A Feed is Place for tens of thousands of orders a second, with no goroutine for each. It is safe for use by many goroutines.
type Feed[T any] struct{ generic *onceclient.Feed[T] }

// NewFeed returns a feed whose orders are given up on when ctx ends.
func NewFeed[T any](ctx context.Context, c *Client, receiver Receiver[T]) *Feed[T] {
	ended := func(tag T, o onceclient.Outcome) {
		receiver.Ended(tag, Outcome{State(o.State), o.Record, translate(o.Err), o.Incidents, o.OverriddenBy})
	}
	generic := onceclient.NewFeed(ctx, c.generic, onceclient.Receiver[T]{Attempted: receiver.Attempted, Ended: ended})
	return &Feed[T]{generic}
}

// A draft is the room to encode an order in.
type draft struct {
	body orderBody
	text []byte
}

var drafts = sync.Pool{New: func() any { return new(draft) }}

// Add never blocks. The order may not be sent until the next Flush. It is resent until it is final, or
// until the deadline, unless that is zero. The tag comes back with its attempts and its outcome.
func (f *Feed[T]) Add(order Order, deadline time.Time, tag T) {
	d := drafts.Get().(*draft)
	defer drafts.Put(d)
	d.body = bodyOf(order)
	d.text, _ = json.Append(d.text[:0], &d.body, 0) // It encodes any such body, and the replica judges it.
	f.generic.Add(onceclient.Submission[T]{Tenant: order.Hospital, ID: order.OrderID, Request: d.text, Deadline: deadline, Tag: tag})
}

// Flush sends what has been added. Call it whenever no more orders are at hand.
func (f *Feed[T]) Flush() { f.generic.Flush() }

// Wait flushes, and returns once every order that was added before it has ended.
func (f *Feed[T]) Wait() { f.generic.Wait() }
