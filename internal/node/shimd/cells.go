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
	n.tracker.Configure(d.deployment, n.core.Cells)
	n.seatCells()
}

// seatCells dials the machine that holds each name. What an earlier holder has said counts no longer.
func (n *node) seatCells() {
	var dialled []string
	for index, was := range n.cells {
		if latest, err := n.tracker.Deployment().Cell(was.Name); err == nil {
			n.cells[index] = *latest
		}
		for i, member := range n.cells[index].Replicas {
			if member.Machine() != was.Replicas[i].Machine() {
				n.core.ReplicaReplaced(index, uint64(i+1))
			}
			n.dial(index, member)
			dialled = append(dialled, member.Machine())
		}
	}
	n.seatings = nil
	for _, cell := range n.cells {
		n.seatings = append(n.seatings, cell.Seating())
	}
	n.dialer.KeepOnly(dialled...)
}

// borrowed is a message that points into its link's buffer.
type borrowed struct{ wire.ToShim }

func (b *borrowed) UnmarshalVT(frame []byte) error { return b.UnmarshalVTUnsafe(frame) }

// dial counts a vote for the name that the machine holds, which its certificate has to prove.
func (n *node) dial(index int, member config.Replica) {
	n.dialer.Keep(member.Machine(), member.Peer, func(conn *transport.Conn) {
		transport.Attend(n.loop, n.links, conn,
			func(message *borrowed) {
				if id := n.seatings[index].Admit(conn.Name, message.Alias); n.briefing.Hear(conn) && id != 0 {
					n.core.FromReplica(index, id, &message.ToShim)
				}
			},
			func() {
				if id := n.seatings[index].NameOf(conn.Name); id != 0 {
					n.core.ReplicaLost(index, id)
				}
			})
	})
}

func (n *node) replicaName(cell int, id uint64) string { return n.cells[cell].Replicas[id-1].Name }
