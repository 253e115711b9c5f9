package homes

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// If both ends of a move are restored, they forget it together, and go on without it. Disks that
// remember it may still come back, and no shim knows what they contradict. So cells compare their
// homes wherever such disks can begin to serve: at a roll call, and before a fence is lifted.

// Latest returns the home that a tenancy awaits, if that is later than the one that it has.
func Latest(tenant *wire.Tenancy) *wire.Home {
	if Compare(tenant.GetAwaited(), tenant.GetHome()) > 0 {
		return tenant.Awaited
	}
	return tenant.GetHome()
}

// Forgotten returns a home which shows that a cell lacks a move that it took part in, or nil.
// The witness's account must have been read before the cell's. In one history it then never finds
// any, since a source records its hand-over, and a destination its last page, before others hear of them.
func Forgotten(cell, witness *wire.Tenancies) *wire.Home {
	tenants := map[string]*wire.Tenancy{}
	for _, tenant := range cell.List {
		tenants[tenant.GetHome().GetTenant()] = tenant
	}
	for _, known := range witness.List {
		home := Latest(known)
		tenant := tenants[home.GetTenant()]
		own := Latest(tenant)
		hasLeft := func(left *wire.Departure) bool { return left.Cell == cell.Cell && left.Version > own.GetArrived() }
		switch {
		case slices.ContainsFunc(home.GetDepartures(), hasLeft):
		case home.GetCell() == cell.Cell && ownArrival(home) > own.GetArrived() &&
			(tenant.GetMove().GetStage() != wire.Move_COPIED || tenant.Move.Version != home.Arrived):
		case home.GetCell() == witness.Cell && own.GetCell() == cell.Cell && home.GetArrived() >= own.GetArrived():
			// Each of them got the tenant in a history of its own.
		default:
			continue
		}
		return home
	}
	return nil
}
