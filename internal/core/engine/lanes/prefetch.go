package lanes

import "larchfield.example/unidose/internal/core/prefetch"

// Prefetch readies the claims to join or to leave, in stages of which each reads what the last has fetched.
// It appends the holders of the claims that they are just behind, or would be if they joined.
func (t *Table) Prefetch(claims []Claim, ahead []Holder) []Holder {
	for _, own := range claims {
		t.prefetchClaim(own)
	}
	for _, own := range claims {
		c := t.claims.At(own)
		prefetch.Of(&t.lanes.At(c.lane).queued)
		t.prefetchClaim(c.earlier)
		t.prefetchClaim(c.later)
	}
	for _, own := range claims {
		c := t.claims.At(own)
		if l := t.lanes.At(c.lane); l.claims == 1 {
			t.byName.Prefetch(l.hash)
		} else if c.state == Reserved {
			t.prefetchClaim(l.queued.last)
		}
	}
	for _, own := range claims {
		c := t.claims.At(own)
		other := c.earlier
		if c.state == Reserved {
			other = t.Last(c.lane)
		}
		if other != 0 {
			ahead = append(ahead, t.HolderOf(other))
		}
	}
	return ahead
}

func (t *Table) prefetchClaim(c Claim) {
	if c != 0 {
		prefetch.Of(t.claims.At(c))
	}
}
