package shimd

import (
	"log/slog"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
)

// takeUpCells adds those that are new, and dials each replica where it now is.
func (n *node) takeUpCells(d duty) {
	for _, cell := range d.cells {
		if !slices.Contains(n.core.Cells, cell.Name) {
			slog.Info("serving a new cell", "cell", cell.Name)
			n.core.AddCell(cell.Name)
			n.cells = append(n.cells, cell)
		}
	}
	for index, cell := range n.cells {
		for i, member := range cell.Replicas {
			n.dial(index, uint64(i+1), d.deployment.Latest(member))
		}
	}
}

// borrowed is a message that points into its link's buffer.
type borrowed struct{ wire.ToShim }

func (b *borrowed) UnmarshalVT(frame []byte) error { return b.UnmarshalVTUnsafe(frame) }

// dial counts a vote for the name that was dialled, which the replica's certificate has to prove.
func (n *node) dial(index int, id uint64, member config.Replica) {
	n.dialer.Keep(member.Name, member.Peer, func(conn *transport.Conn) {
		transport.Attend(n.loop, n.links, conn,
			func(message *borrowed) {
				if n.briefing.Hear(conn) {
					n.core.FromReplica(index, id, &message.ToShim)
				}
			},
			func() { n.core.ReplicaLost(index, id) })
	})
}

func (n *node) replicaName(cell int, id uint64) string { return n.cells[cell].Replicas[id-1].Name }
