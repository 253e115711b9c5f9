package shimd

import (
	"log/slog"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// connect dials the replicas of every cell that the system serves, now and as they
// are added. A new cell needs no restart, which could put the others' calls in doubt.
func (n *node) connect(identity *keys.Identity, name string) {
	for _, cell := range n.deployment.CellsOf(n.system) {
		n.dial(identity, cell)
	}
	go n.deployment.Watch(n.ctx, func(latest *config.Deployment) {
		if system, _, err := latest.Shim(name); err == nil {
			n.loop.Post(func() { n.addCells(identity, latest.CellsOf(system)) })
		}
	})
}

func (n *node) addCells(identity *keys.Identity, cells []config.Cell) {
	for _, cell := range cells {
		if !slices.Contains(n.core.Cells, cell.Name) {
			slog.Info("serving a new cell", "cell", cell.Name)
			n.core.AddCell(cell.Name)
			n.dial(identity, cell)
		}
	}
}

// dial takes the cells in the order that the core has them. A vote counts for the
// name that was dialled, which the replica's certificate has to prove.
func (n *node) dial(identity *keys.Identity, cell config.Cell) {
	index := len(n.cells)
	n.cells = append(n.cells, cell)
	for i, member := range cell.Replicas {
		id := uint64(i + 1)
		go transport.Keep(n.ctx, identity, member.Name, member.Peer, func(conn *transport.Conn) {
			transport.Attend(n.loop, n.links, conn,
				func(message *wire.ToShim) {
					if n.briefing.Hear(conn) {
						n.core.FromReplica(index, id, message)
					}
				},
				func() { n.core.ReplicaLost(index, id) })
		})
	}
}

func (n *node) replicaName(cell int, id uint64) string { return n.cells[cell].Replicas[id-1].Name }
