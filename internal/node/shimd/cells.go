package shimd

import (
	"log/slog"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
)

func (n *node) addCells(cells []config.Cell) {
	for _, cell := range cells {
		if !slices.Contains(n.core.Cells, cell.Name) {
			slog.Info("serving a new cell", "cell", cell.Name)
			n.core.AddCell(cell.Name)
			n.dial(cell)
		}
	}
}

// borrowed is a message that points into its link's buffer.
type borrowed struct{ wire.ToShim }

func (b *borrowed) UnmarshalVT(frame []byte) error { return b.UnmarshalVTUnsafe(frame) }

// dial takes the cells in the order that the core has them. A vote counts for the
// name that was dialled, which the replica's certificate has to prove.
func (n *node) dial(cell config.Cell) {
	index := len(n.cells)
	n.cells = append(n.cells, cell)
	for i, member := range cell.Replicas {
		id := uint64(i + 1)
		go transport.Keep(n.ctx, n.identity, member.Name, member.Peer, func(conn *transport.Conn) {
			transport.Attend(n.loop, n.links, conn,
				func(message *borrowed) {
					if n.briefing.Hear(conn) {
						n.core.FromReplica(index, id, &message.ToShim)
					}
				},
				func() { n.core.ReplicaLost(index, id) })
		})
	}
}

func (n *node) replicaName(cell int, id uint64) string { return n.cells[cell].Replicas[id-1].Name }
