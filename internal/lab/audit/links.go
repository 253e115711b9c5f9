package audit

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
)

// Each link and unlink has one place in the serial order, which its answers name. Every order and read is held
// to that same place. Real time places a change whose answers were all lost, or showed a later one.

// A link is all the changes of one pair of ids.
type link struct {
	ends    [2]string
	changes []*linkChange
}

// A linkChange is one link or unlink, with its resends.
type linkChange struct {
	of     *link
	undoes bool
	asOfNS int64
	// sentUS is when it was first sent, and madeUS when it was first answered.
	sentUS, madeUS int64
	// after is zero unless an answer has named it.
	after place
	// settled has the answers that were 200.
	settled []*answer
}

// A place is that of an order in its hospital's serial order.
type place struct {
	Moves    int64 `json:"moves"`
	Position int64 `json:"position"`
}

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.Moves, q.Moves), cmp.Compare(p.Position, q.Position))
}

func placeOf(r *record) place {
	if r == nil {
		return place{}
	}
	return place{r.Moves, r.Position}
}

func (h *hospital) linkBetween(a, b string) *link {
	ends := [2]string{min(a, b), max(a, b)}
	if i := slices.IndexFunc(h.links[a], func(l *link) bool { return l.ends == ends }); i >= 0 {
		return h.links[a][i]
	}
	l := &link{ends: ends}
	h.links[a], h.links[b] = append(h.links[a], l), append(h.links[b], l)
	return l
}

func (h *hospital) fileLink(a *answer) {
	l := h.linkBetween(a.Request.Patient, a.Request.SameAs)
	c := &linkChange{of: l, undoes: a.Op == opUnlink, asOfNS: parseTime(a.Request.OrderedAt).UnixNano(), sentUS: never, madeUS: never}
	if i := slices.IndexFunc(l.changes, func(other *linkChange) bool { return other.undoes == c.undoes && other.asOfNS == c.asOfNS }); i >= 0 {
		c = l.changes[i]
	} else {
		l.changes = append(l.changes, c)
	}
	sentUS, madeUS, _ := a.times()
	if c.sentUS, c.madeUS = min(c.sentUS, sentUS), min(c.madeUS, madeUS); a.HTTP == http.StatusOK {
		c.settled = append(c.settled, a)
	}
	var shown struct {
		AsOf   string `json:"as_of"`
		Linked bool   `json:"linked"`
		place
	}
	// An unlink's answer that has them linked may show a link of the same date.
	if a.wasTaken() && decode(a.Body, &shown) == nil && parseTime(shown.AsOf).UnixNano() == c.asOfNS && shown.Linked != c.undoes {
		c.after = shown.place
	}
}

// byTime says whether the change came before all of a period.
func (c *linkChange) byTime(during period) certainty {
	switch {
	case c.sentUS > during.toUS:
		return no
	case c.madeUS < during.fromUS:
		return yes
	}
	return maybe
}

// byPlace says whether it came before the order at a place.
func (c *linkChange) byPlace(at place) certainty {
	if c.after.Position == 0 || at.Position == 0 {
		return maybe
	}
	return certainly(c.after.compare(at) < 0)
}

// firstSure returns the first verdict that is not maybe.
func firstSure(a, b certainty) certainty {
	if a == maybe {
		return b
	}
	return a
}

// holds is told which changes have come. The latest of those holds, and in a tie the link.
func (l *link) holds(hasCome func(*linkChange) certainty) (found certainty) {
	for _, made := range l.changes {
		if made.undoes {
			continue
		}
		stands := hasCome(made)
		for _, undo := range l.changes {
			if undo.undoes && undo.asOfNS > made.asOfNS {
				stands = min(stands, yes-hasCome(undo))
			}
		}
		found = max(found, stands)
	}
	return found
}

// kin has the ids that may be one patient's.
type kin map[string]certainty

// kinOf follows the links that hold, given which changes have come.
func (h *hospital) kinOf(patient string, hasCome func(*linkChange) certainty) kin {
	found := kin{patient: yes}
	for next := []string{patient}; len(next) > 0; next = next[1:] {
		for _, l := range h.links[next[0]] {
			for _, end := range l.ends {
				if sure := min(found[next[0]], l.holds(hasCome)); sure > found[end] {
					found[end], next = sure, append(next, end)
				}
			}
		}
	}
	return found
}

func (h *hospital) kinDuring(patient string, during period) kin {
	return h.kinOf(patient, func(c *linkChange) certainty { return c.byTime(during) })
}

// kinUntil has each id that may have been linked with the patient by then.
func (h *hospital) kinUntil(patient string, us int64) kin {
	return h.kinOf(patient, func(c *linkChange) certainty { return min(maybe, certainly(c.sentUS <= us)) })
}

// kinOfOrder has those that the order goes by.
func (h *hospital) kinOfOrder(o *order) kin {
	return h.kinOf(o.fields.Patient, func(c *linkChange) certainty {
		return firstSure(c.byTime(period{o.sentUS, o.endedUS}), firstSure(c.byPlace(placeOf(o.record)), c.byRelease(o)))
	})
}

// byRelease is for a link that nothing places. A dose that left after its 200 goes by it, unless it may have been undone.
func (c *linkChange) byRelease(o *order) certainty {
	isBeforeRelease := func(a *answer) bool { return a.EndUS < o.unreleasedUS() }
	mayUndo := func(other *linkChange) bool { return other.undoes && other.sentUS <= o.endedUS }
	if o.released() && slices.ContainsFunc(c.settled, isBeforeRelease) && !slices.ContainsFunc(c.of.changes, mayUndo) {
		return yes
	}
	return maybe
}

// kinOfRead is the same for a read, which comes after the order at its place. So may a change, before it or after.
func (h *hospital) kinOfRead(read *answer) kin {
	at := placeOf(read.record)
	return h.kinOf(read.Request.Patient, func(c *linkChange) certainty {
		byTime := c.byTime(period{read.StartUS, read.EndUS})
		if c.after == at {
			return byTime
		}
		return firstSure(byTime, c.byPlace(at))
	})
}

// contradicts reports whether some id is certainly among one and certainly not among the other.
func (k kin) contradicts(other kin) bool {
	for id, sure := range k {
		if sure == yes && other[id] == no {
			return true
		}
	}
	for id, sure := range other {
		if sure == yes && k[id] == no {
			return true
		}
	}
	return false
}

// checkLinks holds that the places of the changes around an order's patient respect real time, and
// that none got 200 while the order, which came before it and goes by other links, had yet to release its dose.
func (h *hospital) checkLinks(o *order) {
	if len(h.links[o.fields.Patient]) == 0 {
		return
	}
	var outOfPlace, premature bool
	for id := range h.kinUntil(o.fields.Patient, never) {
		for _, l := range h.links[id] {
			for _, c := range l.changes {
				byTime, byPlace := c.byTime(period{o.sentUS, o.endedUS}), c.byPlace(placeOf(o.record))
				outOfPlace = outOfPlace || firstSure(byTime, byPlace) != firstSure(byPlace, byTime)
				premature = premature || byPlace == no && slices.ContainsFunc(c.settled, func(a *answer) bool { return h.leftAfter(o, a) })
			}
		}
	}
	if outOfPlace {
		h.found.add(Serial, "link_out_of_place", fmt.Sprintf("a link or an unlink of %s names a position on the wrong side of it", o.fields.Patient), o)
	}
	if premature {
		h.found.add(NoGuess, "released_after_link", "its dose left by former links, after a link or an unlink had got 200", o)
	}
}

// leftAfter reports whether the order's dose left after that answer about one of its ids, by links that no longer held.
func (h *hospital) leftAfter(o *order, settled *answer) bool {
	if !o.released() || o.unreleasedUS() <= settled.EndUS {
		return false
	}
	then, now := h.kinOfOrder(o), h.kinOf(o.fields.Patient, func(c *linkChange) certainty {
		return max(c.byTime(period{settled.StartUS, settled.EndUS}), certainly(slices.Contains(c.settled, settled)))
	})
	return max(then[settled.Request.Patient], now[settled.Request.Patient]) == yes && then.contradicts(now)
}
