package archive

import (
	"math"
	"slices"
)

// A Query asks for one page of a group's items.
type Query struct {
	// An empty Subject is any.
	Group, Subject string
	// Classes has a bit for each class that is wanted, or is zero for all.
	Classes uint64
	// Before is the place of the last item of the page before, or zero.
	Before Place
	// Floor is the least rank that is wanted.
	Floor uint64
	Limit int
}

// Ranked returns the query's items, from the highest place down. It reads no others. There are
// fewer than its limit only if no more follow.
func (r *Reader) Ranked(q Query) (items []Item) {
	if q.Before == (Place{}) {
		q.Before = Place{math.MaxUint64, math.MaxUint64}
	}
	for more := true; more && q.Limit > 0; {
		places := r.highestPlaces(q)
		more = len(places) == q.Limit
		for _, place := range places {
			item, ok := r.At(place.Slot)
			if !ok {
				return nil
			}
			if q.Before = place; item.Group == q.Group && (q.Subject == "" || item.Subject == q.Subject) {
				items, q.Limit = append(items, item), q.Limit-1
			}
		}
	}
	return items
}

// highestPlaces answers from the indexes, so it may include items that only share the query's hash.
func (r *Reader) highestPlaces(q Query) (places []Place) {
	way, h := byGroup, asHash(r.secret.ofGroup(q.Group))
	if q.Subject != "" {
		way, h = bySubject, r.hashOf(q.Group, q.Subject)
	}
	if q.Classes == 0 {
		q.Classes = math.MaxUint64
	}
	floor := Place{Rank: q.Floor} // It rises once enough places are known to be above it.
	trim := func() {
		slices.SortFunc(places, func(a, b Place) int { return b.Compare(a) })
		if len(places) >= q.Limit {
			places, floor = places[:q.Limit], places[q.Limit-1]
		}
	}
	for _, in := range slices.Backward(r.runsAfter(0)) {
		if in.leastRank > q.Before.Rank || in.mostRank < floor.Rank {
			continue
		}
		r.postings(in, way, h, 0, func(p posting) bool {
			place := Place{p.rank, in.slot(p.ordinal)}
			if q.Classes&(1<<p.class) != 0 && place.Compare(floor) > 0 && place.Compare(q.Before) < 0 {
				if places = append(places, place); len(places)/2 >= q.Limit {
					trim()
				}
			}
			return true
		})
		trim()
	}
	return places
}
