// Package balance plans and makes the moves that even out the cells' measured load. See journal/balance.md.
package balance

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A tenant that a balancer has moved stays for a day, unless its cell refuses tasks. Even then it
	// stays until it has been measured there, and for longer before it goes to any cell that it has left.
	restUnlessRefusing = 24 * time.Hour
	restBeforeReturn   = 10 * time.Minute
	restBeforeAnyMove  = 30 * time.Second

	// A cell that refuses nothing gives only to one that is a fifth emptier, and only if that takes a tenth off it.
	evenEnough, leastRelief = 0.8, 0.9
	// deviations is how many standard deviations of the counts a difference must exceed.
	deviations = 3
)

// A Cell is one that serves, as it was measured.
type Cell struct {
	Name string
	// Refusing says that it has lately had no room for some task.
	Refusing bool
	Tenants  []Tenant
}

// A Tenant is part of a cell's load.
type Tenant struct {
	Name string
	// Load counts the tasks that were taken from it, in the same seconds as every other's.
	Load int
	// Stays says that it can't move now.
	Stays bool
	// Balanced says that a balancer brought it to its cell, Since ago. Left has the cells that it has ever left.
	Balanced bool
	Since    time.Duration
	Left     []string
}

// A Move is one step of a plan.
type Move struct {
	Tenant   string
	From, To string
}

// Plan returns moves of which each leaves both of its cells less full than its source was. So while the
// load stays the same, no series of plans comes back to where it has been. A tenant is in at most one move.
// reaches reports whether a tenant's instances are the same in two cells.
func Plan(measured []Cell, reaches func(tenant, from, to string) bool) (moves []Move) {
	cells := make([]scale, len(measured))
	for i, cell := range measured {
		cells[i] = scaleOf(cell)
	}
	slices.SortFunc(cells, func(a, b scale) int {
		return cmp.Or(cmp.Compare(b.fullness(), a.fullness()), cmp.Compare(a.Name, b.Name))
	})
	for from := range cells {
		tried := slices.Clone(cells)
		for i := range tried {
			tried[i].Tenants = slices.Clone(tried[i].Tenants)
		}
		relief := relieve(tried, &tried[from], reaches)
		after := 0
		for i := range tried {
			if tried[i].total != cells[i].total {
				after = max(after, tried[i].fullness())
			}
		}
		if cells[from].Refusing || float64(after) <= leastRelief*float64(cells[from].fullness()) {
			cells, moves = tried, append(moves, relief...)
		}
	}
	return moves
}

// relieve moves tenants out of one cell, the most helpful first.
func relieve(cells []scale, from *scale, reaches func(tenant, from, to string) bool) (moves []Move) {
	for {
		var to *scale
		chosen, least := 0, from.fullness()
		for c := range cells {
			if !from.mayGiveTo(&cells[c]) {
				continue
			}
			for i, tenant := range from.Tenants {
				after := max(from.without(i), cells[c].with(tenant))
				if after < least && from.surelyGains(tenant, &cells[c]) && from.letsGo(tenant, cells[c].Name) && reaches(tenant.Name, from.Name, cells[c].Name) {
					to, chosen, least = &cells[c], i, after
				}
			}
		}
		if to == nil {
			return moves
		}
		tenant := from.remove(chosen)
		tenant.Stays = true
		to.add(tenant)
		moves = append(moves, Move{tenant.Name, from.Name, to.Name})
	}
}

// A scale is a cell with its tenants busiest first, and their total.
type scale struct {
	Cell
	total int
}

func scaleOf(cell Cell) scale {
	s := scale{Cell: Cell{Name: cell.Name, Refusing: cell.Refusing}}
	for _, tenant := range slices.SortedFunc(slices.Values(cell.Tenants), busiestFirst) {
		s.add(tenant)
	}
	return s
}

func busiestFirst(a, b Tenant) int {
	return cmp.Or(cmp.Compare(b.Load, a.Load), cmp.Compare(a.Name, b.Name))
}

func (s *scale) add(tenant Tenant) {
	i, _ := slices.BinarySearchFunc(s.Tenants, tenant, busiestFirst)
	s.Tenants, s.total = slices.Insert(s.Tenants, i, tenant), s.total+tenant.Load
}

func (s *scale) remove(i int) Tenant {
	tenant := s.Tenants[i]
	s.Tenants, s.total = slices.Delete(s.Tenants, i, i+1), s.total-tenant.Load
	return tenant
}

func (s *scale) loadAt(i int) int {
	if i >= len(s.Tenants) {
		return 0
	}
	return s.Tenants[i].Load
}

// fullness counts the busiest tenant twice, since a tenant may hold only as much as is still free: see fair.Room.
func (s *scale) fullness() int { return s.total + s.loadAt(0) }

func (s *scale) with(tenant Tenant) int { return s.total + tenant.Load + max(tenant.Load, s.loadAt(0)) }

func (s *scale) without(i int) int {
	if i == 0 {
		return s.total - s.loadAt(0) + s.loadAt(1)
	}
	return s.fullness() - s.loadAt(i)
}

func (s *scale) mayGiveTo(to *scale) bool {
	if to == s || to.Refusing {
		return false
	}
	return s.Refusing || float64(to.fullness()) < evenEnough*float64(s.fullness())
}

// surelyGains allows for chance in the other tenants' counts, whose variance is their sum.
func (s *scale) surelyGains(tenant Tenant, to *scale) bool {
	return float64(s.fullness()-to.with(tenant)) > deviations*math.Sqrt(float64(s.total-tenant.Load+to.total))
}

func (s *scale) letsGo(tenant Tenant, to string) bool {
	switch {
	case tenant.Stays:
		return false
	case !tenant.Balanced:
		return true
	case !s.Refusing:
		return tenant.Since >= restUnlessRefusing
	case slices.Contains(tenant.Left, to):
		return tenant.Since >= restBeforeReturn
	}
	return tenant.Since >= restBeforeAnyMove
}
