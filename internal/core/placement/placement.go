// Package placement says which cell a tenant began in. Where it is now is in the
// cells' logs: see package engine.
package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
)

// Founding is a wire.Placement, made quick to ask. It never changes.
type Founding struct {
	*wire.Placement
	listed map[string]string
}

// New takes a placement that has at least one cell.
func New(placement *wire.Placement) *Founding {
	f := &Founding{placement, make(map[string]string, len(placement.Homes))}
	for _, home := range placement.Homes {
		f.listed[home.Tenant] = home.Cell
	}
	return f
}

// Cell returns the cell that the tenant began in. The hash is part of every
// deployment's state, and must never change.
func (f *Founding) Cell(tenant string) string {
	if cell, ok := f.listed[tenant]; ok {
		return cell
	}
	return f.Cells[xxhash.Sum64String(tenant)%uint64(len(f.Cells))]
}

// Balance spreads the weighted tenants over the cells: the heaviest first, each
// onto the cell that carries least so far.
func Balance(cells []string, weights map[string]float64) *wire.Placement {
	placement := &wire.Placement{Cells: cells}
	if len(cells) == 1 {
		return placement
	}
	tenants := slices.SortedFunc(maps.Keys(weights), func(a, b string) int {
		return cmp.Or(cmp.Compare(weights[b], weights[a]), cmp.Compare(a, b))
	})
	carried := make([]float64, len(cells))
	for _, tenant := range tenants {
		lightest := slices.Index(carried, slices.Min(carried))
		carried[lightest] += weights[tenant]
		placement.Homes = append(placement.Homes, &wire.Home{Tenant: tenant, Cell: cells[lightest]})
	}
	slices.SortFunc(placement.Homes, func(a, b *wire.Home) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return placement
}
