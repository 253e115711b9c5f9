package replicad

import (
	"context"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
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
		n.withEngine(func() { moves = n.core.Engine().Arrivals() })
		for _, move := range moves {
			source, _ := n.AskCell(n.ctx, move.From, move.Tenant)
			if home := source.GetHome(); home.GetTenant() == move.Tenant && home.Version >= move.Version {
				n.learn(home) // If this gets nowhere, the move is still among the arrivals next time.
			}
		}
	}
}

func (n *Node) learn(home *wire.Home) (taken bool) {
	step := &wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: home}, By: n.ownName()}
	answer := n.Do(n.ctx, &replica.Request{Tenant: arrivalsShare, Command: &wire.Command{Kind: &wire.Command_Move{Move: step}}}, arrivalsGap)
	return !answer.Unavailable && answer.Refusal == engine.Accepted
}

// AskCell returns what another cell knows of a tenant, and whether that cell is fenced. It returns
// nil if none of its replicas answers.
func (n *Node) AskCell(ctx context.Context, name, tenant string) (_ *wire.Tenancy, fenced bool) {
	if answer := n.askCell(ctx, name, tenant); len(answer.GetList()) == 1 {
		return answer.List[0], answer.Fenced
	}
	return nil, false
}

// askCell asks about every tenant that has moved, if it is given none.
func (n *Node) askCell(ctx context.Context, name, tenant string) *wire.Tenancies {
	cell, err := n.Deployment().Cell(name)
	if err != nil {
		return nil
	}
	answers := make(chan *wire.Tenancies, len(cell.Replicas))
	for _, peer := range cell.Replicas {
		go func() { answers <- n.askReplica(ctx, peer, tenant) }()
	}
	for range cell.Replicas {
		if answer := <-answers; answer.GetCell() == name {
			return answer
		}
	}
	return nil
}

func (n *Node) askReplica(ctx context.Context, peer config.Replica, tenant string) *wire.Tenancies {
	conn, err := transport.Dial(ctx, n.identity, peer.Machine(), peer.Peer, transport.Homes)
	if err != nil {
		return nil
	}
	defer conn.Close()
	answer := &wire.Tenancies{}
	if conn.Send(&wire.Home{Tenant: tenant}); conn.Receive(answer) != nil {
		return nil
	}
	return answer
}

// tellHome answers a replica of any cell, one question at a time.
func (n *Node) tellHome(conn *transport.Conn) {
	if _, id := n.Deployment().HeldBy(conn.Name); id == 0 {
		return
	}
	if _, busy := n.askingForHomes.LoadOrStore(conn.Name, true); busy {
		return
	}
	defer n.askingForHomes.Delete(conn.Name)
	var question wire.Home
	if conn.Receive(&question) != nil {
		return
	}
	if known, _ := n.readTenancies(question.Tenant); known != nil {
		conn.Send(known)
	}
}

// readTenancies returns this cell's answer to askCell, or nil, and whether the cell has a fence.
func (n *Node) readTenancies(tenant string) (*wire.Tenancies, bool) {
	var encoded []byte
	var fenced bool
	// A hand-over stands even if this cell has halted since.
	answer := n.Do(n.ctx, &replica.Request{Tenant: arrivalsShare, EvenHalted: true, Read: func(e *engine.Engine, _ uint64) bool {
		if fenced = e.Fence() != nil; tenant == "" {
			encoded = e.Tenancies()
		} else {
			encoded = e.TenancyOf(tenant)
		}
		return true
	}}, arrivalsGap)
	known := &wire.Tenancies{}
	if answer.Unavailable || answer.Refusal != engine.Accepted || known.UnmarshalVT(encoded) != nil {
		return nil, false
	}
	return known, fenced
}
