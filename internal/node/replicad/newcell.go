package replicad

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A move is announced to the cells that exist then. One that is added later would send the tenant's clients to
// its first cell, which may be down or gone. So it asks each other cell which tenants have moved there.

func (n *Node) learnEarlierMoves() {
	deployment := n.Deployment()
	for _, other := range deployment.CellNames() {
		if other != n.cell.Name && deployment.MayExchange(n.cell.Name, other) {
			go repeat(n.ctx, func() bool { return n.learnMovesTo(other) })
		}
	}
}

func (n *Node) learnMovesTo(other string) (done bool) {
	own, fenced := n.readTenancies("")
	if own == nil || fenced {
		return false
	}
	theirs := n.askCell(n.ctx, other, "")
	if theirs == nil {
		_, err := n.Deployment().Cell(other)
		return err != nil // It is gone for good.
	}
	for _, tenant := range theirs.List {
		if home := tenant.GetHome(); home.GetCell() == other && isNewsTo(own, home) && !n.learn(home) {
			return false
		}
	}
	return true
}

// isNewsTo is false for a tenant that the cell knows of, or has had. If it has forgotten that, it needs a replay.
func isNewsTo(cell *wire.Tenancies, home *wire.Home) bool {
	known := slices.ContainsFunc(cell.List, func(tenant *wire.Tenancy) bool { return tenant.Home.Tenant == home.Tenant })
	hadIt := slices.ContainsFunc(home.Departures, func(left *wire.Departure) bool { return left.Cell == cell.Cell })
	return home.Arrived > 0 && !known && !hadIt
}
