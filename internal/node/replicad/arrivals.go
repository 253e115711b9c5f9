package replicad

import (
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/sys/sleep"
)

// A cell that has the last page of a move can neither serve the tenant nor send its clients
// away until it hears how the move ended. The mover that should tell it may have died, so
// meanwhile its replicas ask the source. To give up after a time would make two owners, or a
// loop of redirects.

const (
	// arrivalsShare is the share of the replica that this takes. It is no tenant's name.
	arrivalsShare = "/arrivals"
	arrivalsGap   = time.Second
)

func (n *Node) followArrivals() {
	for sleep.For(n.ctx, arrivalsGap) {
		var moves []*wire.Move
		n.loop.Call(func() { moves = n.core.Engine().Arrivals() })
		for _, move := range moves {
			if home := n.askSource(move); home.GetTenant() == move.Tenant && home.Version >= move.Version {
				step := &wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: home}, By: n.ownName()}
				// If this gets nowhere, the move is still among the arrivals next time.
				n.Do(n.ctx, &replica.Request{Tenant: arrivalsShare, Command: &wire.Command{Kind: &wire.Command_Move{Move: step}}}, arrivalsGap)
			}
		}
	}
}

// askSource returns the tenant's home as one of the source's replicas has it, or nil.
func (n *Node) askSource(move *wire.Move) *wire.Home {
	source, err := n.Deployment().Cell(move.From)
	if err != nil {
		return nil
	}
	peer, home := source.Replicas[rand.IntN(len(source.Replicas))], &wire.Home{}
	conn, err := transport.Dial(n.ctx, n.identity, peer.Name, peer.Peer, transport.Homes)
	if err != nil {
		return nil
	}
	defer conn.Close()
	if conn.Send(&wire.Home{Tenant: move.Tenant}); conn.Receive(home) != nil {
		return nil
	}
	return home
}

// tellHome answers a replica of any cell, one question at a time.
func (n *Node) tellHome(conn *transport.Conn) {
	if _, _, err := n.Deployment().Replica(conn.Name); err != nil {
		return
	}
	if _, busy := n.askingForHomes.LoadOrStore(conn.Name, true); busy {
		return
	}
	defer n.askingForHomes.Delete(conn.Name)
	var question, home wire.Home
	if conn.Receive(&question) != nil {
		return
	}
	var encoded []byte
	// A hand-over stands even if this cell has halted since.
	answer := n.Do(n.ctx, &replica.Request{Tenant: arrivalsShare, EvenHalted: true, Read: func(e *engine.Engine, _ uint64) bool {
		encoded = e.Home(question.Tenant)
		return true
	}}, arrivalsGap)
	if !answer.Unavailable && answer.Refusal == engine.Accepted && home.UnmarshalVT(encoded) == nil {
		conn.Send(&home)
	}
}
