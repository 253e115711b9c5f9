package shim

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// relay reports replies to the cell that their tenant has moved to. They are asked for
// again every second, so a cell that is not taking reports is passed over, which keeps
// its outbox bounded.
func (s *Shim) relay(relays []*wire.Relay) {
	for _, relay := range relays {
		i := slices.Index(s.Cells, relay.Cell)
		if i >= 0 && relay.Reply != nil && s.cells[i].outbox.sentBytes < maxReportBytes {
			s.cells[i].outbox.add(&wire.Command{Kind: &wire.Command_Reply{Reply: relay.Reply}})
		}
	}
}
