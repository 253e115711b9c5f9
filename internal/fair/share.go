// Package fair shares a bounded resource among groups that don't know each other.
package fair

// Share counts what each group holds. The zero value is ready to use.
type Share struct {
	total int
	held  map[string]int
}

// Room reports whether the group may take one more of limit.
//
// A group may hold no more than is still free. So one flood gets half of the
// resource, n floods get 1/(n+1) each, and as much again is left for the groups
// that ask for little.
func (s *Share) Room(group string, limit int) bool {
	return s.held[group] < limit-s.total
}

// Take counts one more for the group.
func (s *Share) Take(group string) {
	if s.held == nil {
		s.held = map[string]int{}
	}
	s.held[group]++
	s.total++
}

// Release undoes one Take.
func (s *Share) Release(group string) {
	s.total--
	if s.held[group]--; s.held[group] == 0 {
		delete(s.held, group)
	}
}

// Total returns what all groups hold.
func (s *Share) Total() int { return s.total }

// Held returns what the group holds.
func (s *Share) Held(group string) int { return s.held[group] }
