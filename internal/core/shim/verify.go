package shim

import "larchfield.example/unidose/internal/core/invariant"

// Verify panics unless the shim's invariants hold. It may follow any Flush.
func (s *Shim) Verify() {
	current, open, epochs := 0, 0, make([]int, len(s.cells))
	for _, in := range s.roster.all {
		in.verify()
		if open += len(in.outside.connections); in.outside.current != nil {
			current++
		}
		for i, st := range in.streams {
			if st.epoch != nil {
				epochs[i]++
			}
		}
	}
	invariant.Assert(current == s.sockets.current && open == len(s.sockets.open), "the counts of connections equal a recount")
	for i, c := range s.cells {
		bytes := 0
		for _, sent := range c.outbox.sent {
			bytes += sent.bytes
		}
		invariant.Assert(bytes == c.outbox.sentBytes, "the outbox's size equals a recount")
		invariant.Assert(epochs[i] == c.epochs, "the count of epochs equals a recount")
	}
}

func (in *instance) verify() {
	o := &in.outside
	invariant.Assert(len(o.connections) <= maxConnections, "connections are bounded")
	invariant.Assert(o.current == nil || o.dialing == 0 && o.current == o.connections[len(o.connections)-1], "the current connection is open")
	invariant.Assert(in.watched || in.outsideAtRest() && in.questions.atRest(), "an instance that waits for something is watched")
	for _, st := range in.streams {
		if e := st.epoch; e != nil {
			invariant.Assert(e.number == st.opened && e.connection == o.current, "an epoch is the last one opened, and ends with its connection")
			invariant.Assert(e.told.through <= e.covered && e.covered <= e.sent && e.sent == e.next-1, "only what was forwarded is reported as forwarded")
			invariant.Assert(in.watched || e.atRest(), "an epoch that waits for something is watched")
		}
	}
}
