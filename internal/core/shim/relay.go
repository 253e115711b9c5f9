package shim

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// maxRelayedBytes is how much may be relayed at a time.
const maxRelayedBytes = 256 << 10

// relayHeartbeats is the least gap between two lists of relays from one replica. An honest
// one leaves a second.
const relayHeartbeats = 2

// relay reports replies to the cell that their tenant has moved to. They rest on one replica's
// word, so each is marked with that replica's cell, and they may take only a little of the
// other cell's outbox. Those that are passed over are asked for again every second.
func (c *cell) relay(id uint64, relays []*wire.Relay) {
	s := c.shim
	if len(relays) == 0 || s.now < c.links[id].relayAt {
		return
	}
	c.links[id].relayAt = s.now + relayHeartbeats*s.heartbeatInterval()
	// Starting anywhere gives each of a long list its turn.
	first, room := int(s.now.Milliseconds())%len(relays), maxRelayedBytes
	for _, relay := range slices.Concat(relays[first:], relays[:first]) {
		i, reply := slices.Index(s.Cells, relay.Cell), relay.Reply
		if i < 0 || reply == nil || s.cells[i].outbox.sentBytes >= maxRelayedBytes || systemOf(reply.Call) != s.System {
			continue
		}
		marked := &wire.Reply{Call: reply.Call, Body: reply.Body, Unasked: reply.Unasked, Proven: reply.Proven, Instance: reply.Instance, RelayedBy: s.Cells[c.index]}
		if size := marked.SizeVT(); size <= room && len(reply.Body) <= wire.MaxReplyBytes {
			room -= size
			s.cells[i].outbox.add(&wire.Command{Kind: &wire.Command_Reply{Reply: marked}})
		}
	}
}
