package lanes

import "larchfield.example/unidose/internal/core/prefetch"

// PrefetchKey readies the table to find or to open a lane.
func (t *Table) PrefetchKey(burst *prefetch.Burst, key *Key) { t.byName.Prefetch(burst, key.hash) }

// PrefetchRoom fetches the memory of that many new claims, and of their lanes.
func (t *Table) PrefetchRoom(burst *prefetch.Burst, claims int) {
	for _, c := range t.claims.Upcoming(claims) {
		prefetch.Add(burst, t.claims.At(c))
	}
	for _, l := range t.lanes.Upcoming(claims) {
		prefetch.Add(burst, t.lanes.At(l))
	}
}

// Prefetch readies the claims to join or to leave, in stages of which each reads what the last has fetched.
// It appends the holders of the claims that they are just behind, or would be if they joined.
func (t *Table) Prefetch(burst *prefetch.Burst, claims []Claim, ahead []Holder) []Holder {
	for _, own := range claims {
		prefetch.Add(burst, t.claims.At(own))
	}
	burst.Flush()
	for _, own := range claims {
		c := t.claims.At(own)
		if prefetch.Add(burst, t.lanes.At(c.lane)); c.earlier != 0 || c.later != 0 {
			prefetch.Add(burst, t.claims.At(c.earlier))
			prefetch.Add(burst, t.claims.At(c.later))
		}
	}
	burst.Flush()
	others := make([]Claim, 0, 256)
	for _, own := range claims {
		c := t.claims.At(own)
		switch l := t.lanes.At(c.lane); {
		case l.claims == 1:
			t.byName.Prefetch(burst, l.hash)
		case c.state == Reserved:
			prefetch.Add(burst, t.claims.At(l.queued.last))
			others = append(others, l.queued.last)
		default:
			others = append(others, c.earlier)
		}
	}
	burst.Flush()
	for _, other := range others {
		if other != 0 {
			ahead = append(ahead, t.HolderOf(other))
		}
	}
	return ahead
}
