package shimd

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/node/connector"
	"larchfield.example/unidose/internal/node/loop"
)

// Calls to different instances can't share a system call. So a turn with many sockets to read or to write
// divides them into parts, which other threads may take. It waits for them all, and they never see the core.

// socketsPerPart are some ten times as much work as it is to wake a thread.
const socketsPerPart = 80

func partsFor(sockets int) int { return 1 + sockets/socketsPerPart }

// maxOddities is how many things other than expected replies a connection may bring in one turn.
// Each costs far more than a reply, and one system's garbage must not hold up the others.
const maxOddities = 64

// forward writes each batch once. Those of one connection are in one part, and so keep their order.
func forward(batches []shim.Batch, connections map[uint64]connector.Connection) {
	parts := partsFor(len(batches))
	loop.Spread(parts, func(part int) {
		for _, calls := range batches {
			if calls.On%uint64(parts) == uint64(part) {
				connections[calls.On].Send(calls.Votes)
			}
		}
	})
}

// A polled connection is read in the loop's turns.
type polled struct {
	connector.Pollable
	in     *instance
	number uint64
	socket *loop.Socket
	// owed is how many replies may be expected in this turn.
	owed int
}

// A harvest is what one part's connections have brought in a turn.
type harvest struct {
	heard []heard
	room  connector.Replies
}

// poll has the loop read a connection.
func (n *node) poll(in *instance, number uint64, connection connector.Pollable) {
	p := &polled{Pollable: connection, in: in, number: number}
	var err error
	if p.socket, err = connection.Poll(n.loop.Group(), func() { n.readable = append(n.readable, p) }); err != nil {
		n.disconnected(in, number, err)
		return
	}
	n.connected(in, number, connection)
}

// readPolled gives the core what has come on the connections that the loop found readable in this turn.
func (n *node) readPolled() {
	if len(n.readable) == 0 {
		return
	}
	for _, p := range n.readable {
		p.owed = n.core.Owed(p.number)
	}
	parts := partsFor(len(n.readable))
	for len(n.harvests) < parts {
		n.harvests = append(n.harvests, &harvest{})
	}
	loop.Spread(parts, func(part int) {
		for _, p := range n.readable[part*len(n.readable)/parts : (part+1)*len(n.readable)/parts] {
			n.reap(p, n.harvests[part])
		}
	})
	clear(n.readable)
	n.readable = n.readable[:0]
	for _, h := range n.harvests[:parts] {
		n.takeHarvest(h)
	}
	n.core.Advance(time.Since(n.started)) // Nothing may be decided by a time that is older than its inputs.
}

// reap is receive for one turn. It runs on any thread.
func (n *node) reap(p *polled, h *harvest) {
	for oddities := 0; oddities < maxOddities; {
		reply, err := p.ReceiveInto(&h.room)
		if err == loop.ErrDrained {
			return
		}
		var next heard
		if err == nil {
			p.owed--
			next = n.hear(p.number, reply)
		} else if next.do = n.readOddity(p.number, err); next.do == nil {
			h.heard = append(h.heard, heard{do: func() { n.disconnected(p.in, p.number, err) }})
			return
		}
		if h.heard = append(h.heard, next); next.do != nil || next.flaw != nil || p.owed < 0 {
			oddities++
		}
	}
	p.socket.Again()
}

func (n *node) takeHarvest(h *harvest) {
	const fetchedTogether = 16
	for some := range slices.Chunk(h.heard, fetchedTogether) {
		for i := range some {
			n.core.Expect(some[i].on, some[i].reply.GetCall())
		}
		for i := range some {
			n.take(some[i])
		}
	}
	clear(h.heard)
	h.heard = h.heard[:0]
	h.room.Reset()
}
