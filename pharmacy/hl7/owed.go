package hl7

import (
	"slices"
	"strings"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
)

// Between its two ACKs a message mostly waits for running orders. It then has no goroutine, and keeps only what the second ACK repeats.

// runningBytes estimates the memory of an order that waits in that way.
const runningBytes = 4 << 10

// forgetText returns the memory that is still needed. It forgets nothing while an order may have to be placed again.
func (x *exchange) forgetText() (keptBytes int, forgot bool) {
	if slices.ContainsFunc(x.orders, func(o *order) bool { return o.running == nil && o.problem != nil }) {
		return 0, false
	}
	header, _ := er7.Parse([]byte(x.header.Without(8))) // It has been parsed before.
	x.header, x.facility = header.Header(), ""
	for _, o := range x.orders {
		*o = order{
			Order:    pharmacy.Order{Hospital: strings.Clone(o.Hospital), OrderID: strings.Clone(o.OrderID)},
			sequence: o.sequence, subject: strings.Clone(o.subject), remark: o.remark, running: o.running, problem: o.problem,
		}
	}
	return len(x.header.Without()) + len(x.orders)*runningBytes, true
}

// afterRunning calls f on a goroutine of its own, once the running orders from that place on have their outcomes.
func (x *exchange) afterRunning(from int, f func()) {
	running := func(o *order) bool { return o.running != nil }
	switch at := from + slices.IndexFunc(x.orders[from:], running); {
	case at < from:
		go f()
	case slices.ContainsFunc(x.orders[at+1:], running):
		x.orders[at].running.Then(func() { x.afterRunning(at+1, f) })
	default:
		x.orders[at].running.Then(f)
	}
}
