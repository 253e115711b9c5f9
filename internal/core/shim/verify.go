package shim

import (
	"slices"

	"larchfield.example/unidose/internal/core/invariant"
)

// Verify panics unless the shim's invariants hold. It may follow any Flush.
func (s *Shim) Verify() {
	o := &s.outside
	invariant.Assert(len(o.connections) <= maxConnections, "connections are bounded")
	invariant.Assert(o.current == nil || !o.dialing && slices.Contains(o.connections, o.current), "the current connection is open")
	for _, c := range s.cells {
		bytes := 0
		for _, sent := range c.outbox.sent {
			bytes += sent.bytes
		}
		invariant.Assert(bytes == c.outbox.sentBytes, "the outbox's size equals a recount")
		if e := c.epoch; e != nil {
			invariant.Assert(e.number == c.opened && e.connection == o.current, "an epoch is the last one opened, and ends with its connection")
			invariant.Assert(e.reported <= e.sent && e.sent == e.next-1, "only what was forwarded is reported as forwarded")
			invariant.Assert(len(e.ballots) <= maxAhead, "ballots are bounded")
		}
	}
}
