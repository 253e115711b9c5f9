package replicad

import (
	"log/slog"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
)

// connect also follows the configuration's file.
func (n *Node) connect() {
	dialer := transport.NewDialer(n.ctx, n.identity)
	n.dialPeers(dialer, n.deployment)
	go n.deployment.Watch(n.ctx, func(latest *config.Deployment) {
		n.latest.Store(latest)
		witnesses := n.witnesses(latest)
		n.loop.Post(func() { n.core.Witnesses = witnesses })
		n.dialPeers(dialer, latest)
	})
}

// dialPeers dials those with higher ids. The others, and the shims, dial us.
func (n *Node) dialPeers(dialer *transport.Dialer, latest *config.Deployment) {
	was := n.member(n.id)
	if is := latest.Latest(was); config.ListenAddress(is.Peer) != config.ListenAddress(was.Peer) {
		// It may share its folder, and so its key, with the process that replaces it.
		slog.Warn("the configuration puts this replica where it does not listen, so it dials nobody until it is started there", "peer", is.Peer)
		dialer.Stop()
		return
	}
	for _, peer := range n.cell.Replicas[n.id:] {
		dialer.Keep(peer.Name, latest.Latest(peer).Peer, n.attend)
	}
}

// attend takes a connection for what the name in its certificate is, and for
// nothing that it says of itself.
func (n *Node) attend(conn *transport.Conn) {
	cell, id, err := n.deployment.Replica(conn.Name)
	isPeer := err == nil && cell.Name == n.cell.Name && id != n.id
	if isPeer && conn.Protocol == transport.Loan {
		n.lend(conn)
		return
	}
	if !n.started.Load() {
		return
	}
	latest := n.latest.Load() // Shims may be added while a replica runs.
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
				if n.briefing.Hear(conn) {
					n.core.FromPeer(id, &message.PeerMessage)
				}
			},
			func() { n.core.PeerLost(id) })
	case isShim && conn.Protocol == transport.Messages:
		transport.Attend(n.loop, n.links, conn,
			func(message *wire.FromShim) { n.core.FromShim(conn.Name, system.Name, message) },
			func() { n.core.ShimLost(conn.Name) })
	default:
		slog.Warn("refused a node that is neither a peer nor a shim", "name", conn.Name)
	}
}
