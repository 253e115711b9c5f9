package replicad

import (
	"log/slog"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
)

// connect also follows the configuration's file, and the names to their machines.
func (n *Node) connect() {
	dialer := transport.NewDialer(n.ctx, n.identity)
	go n.post.Watch(n.ctx, func(latest *config.Deployment) {
		cell, err := latest.Cell(n.cell.Name)
		if err != nil {
			cell = n.cell
		}
		witnesses, seating := n.witnesses(latest), cell.Seating()
		n.loop.Post(func() {
			n.core.Witnesses, n.core.Machines, n.core.ReplaceAfter = witnesses, seating.Machines, latest.Timing.ReplaceAfter.Duration
			n.core.LearnHolders(seating.Holders)
		})
		n.dialPeers(dialer, cell)
	})
	n.post.PassWords(func(machine string, word *wire.Word) {
		n.loop.Post(func() {
			n.core.HearMachine(machine, word)
			n.post.Answer(n.core.Has())
		})
	})
}

// dialPeers dials those with higher ids. The others, and the shims, dial us.
func (n *Node) dialPeers(dialer *transport.Dialer, latest *config.Cell) {
	var dialled []string
	defer func() { dialer.KeepOnly(dialled...) }()
	was, is := n.member(n.id), latest.Replicas[n.id-1]
	if is.Machine() != was.Machine() {
		return
	}
	if config.ListenAddress(is.Peer) != config.ListenAddress(was.Peer) {
		// It may share its folder, and so its key, with the process that replaces it.
		slog.Warn("the configuration puts this replica where it does not listen, so it dials nobody until it is started there", "peer", is.Peer)
		return
	}
	for _, peer := range latest.Replicas[n.id:] {
		dialer.Keep(peer.Machine(), peer.Peer, n.attend)
		dialled = append(dialled, peer.Machine())
	}
}

// attend takes a connection for what the name in its certificate is, and for
// nothing that it says of itself.
func (n *Node) attend(conn *transport.Conn) {
	if conn.Protocol == transport.Words {
		n.post.Tell(conn)
		return
	}
	latest := n.Deployment() // Shims may be added while a replica runs.
	cell, id := latest.HeldBy(conn.Name)
	isPeer := id != 0 && cell.Name == n.cell.Name && id != n.id
	if isPeer && conn.Protocol == transport.Loan {
		n.lend(conn)
		return
	}
	if !n.started.Load() {
		return
	}
	system, _, err := latest.Shim(conn.Name)
	isShim := err == nil && slices.Contains(latest.ShimsOf(n.cell.Name), conn.Name)

	switch {
	case conn.Protocol == transport.Homes:
		n.tellHome(conn)
	case conn.Protocol == transport.Tokens:
		n.tellRevoked(conn)
	case conn.Protocol == transport.Upgrade:
		n.tellUpgraded(conn)
	case isPeer && conn.Protocol == transport.Snapshot:
		var briefed bool
		if n.loop.Call(func() { briefed = n.briefing.Done() }) && briefed {
			n.receiveSnapshot(id, conn)
		}
	case isPeer:
		transport.Attend(n.loop, n.links, conn,
			func(message *wire.BorrowedPeerMessage) {
				if n.briefing.Hear(conn) && n.core.Seating().Admit(conn.Name, message.Alias) == id {
					n.core.FromPeer(id, &message.PeerMessage)
				}
			},
			func() {
				if n.core.Seating().Holder(id) == conn.Name {
					n.core.PeerLost(id)
				}
			})
	case isShim && conn.Protocol == transport.Messages:
		transport.Attend(n.loop, n.links, conn,
			func(message *wire.FromShim) { n.core.FromShim(conn.Name, system.Name, message) },
			func() { n.core.ShimLost(conn.Name) })
	case cell != nil && cell.Name == n.cell.Name: // It has lost its name, or has one that this replica has yet to hear of.
	default:
		slog.Warn("refused a node that is neither a peer nor a shim", "name", conn.Name)
	}
}
