// Package fair shares a bounded resource among tenants that don't know each other.
package fair

import "maps"

// Share counts what each tenant holds. The zero value is ready to use.
type Share struct {
	total int
	held  map[string]int
}

// Room reports whether the tenant may take one more of limit.
//
// A tenant may hold no more than is still free. So one flood gets half of the
// resource, n floods get 1/(n+1) each, and as much again is left for the tenants
// that ask for little.
func (s *Share) Room(tenant string, limit int) bool {
	return Room(s.held[tenant], s.total, limit)
}

// Room is that rule for a tenant that holds so much of the total.
func Room(held, total, limit int) bool { return held < limit-total }

// Take counts one more for the tenant.
func (s *Share) Take(tenant string) {
	if s.held == nil {
		s.held = map[string]int{}
	}
	s.held[tenant]++
	s.total++
}

// Release undoes one Take.
func (s *Share) Release(tenant string) {
	s.total--
	if s.held[tenant]--; s.held[tenant] == 0 {
		delete(s.held, tenant)
	}
}

// Add is Take for a positive sign, and otherwise Release.
func (s *Share) Add(tenant string, sign int) {
	if sign > 0 {
		s.Take(tenant)
	} else {
		s.Release(tenant)
	}
}

// Total returns what all tenants hold.
func (s *Share) Total() int { return s.total }

// Held returns what the tenant holds.
func (s *Share) Held(tenant string) int { return s.held[tenant] }

// Equal reports whether every tenant holds the same in both.
func (s *Share) Equal(other *Share) bool {
	return s.total == other.total && maps.Equal(s.held, other.held)
}
