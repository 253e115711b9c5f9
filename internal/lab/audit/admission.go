package audit

import (
	"fmt"
	"math"
	"time"
)

// A period holds a moment of a cell's time that is not known exactly.
type period struct{ fromUS, toUS int64 }

func (p period) holds(us int64) bool { return p.fromUS <= us && us <= p.toUS }

// cellTime returns what a cell's time can have been between two times of the history.
func (h *hospital) cellTime(startUS, endUS int64) period {
	slackUS := h.ClockSlack.Microseconds()
	return period{startUS - slackUS, min(endUS, math.MaxInt64-slackUS) + slackUS}
}

func (h *hospital) during(a *answer) period { return h.cellTime(a.StartUS, a.EndUS) }

// dateAdmission works out when an order was admitted. Every dose is judged by
// admitted_at, so a cell that could make it up could pass any order. It must lie after
// the order was sent, and before anyone outside the cell had heard of the order.
func (h *hospital) dateAdmission(o *order) {
	heardUS := o.seenUS
	for _, a := range o.actions {
		if a != nil && a.atUS != 0 {
			heardUS = min(heardUS, a.atUS)
		}
	}
	o.admitted = h.cellTime(min(o.sentUS, heardUS), heardUS)
	if o.record == nil {
		return
	}
	claimedUS := o.record.AdmittedAt.UnixMicro()
	if !o.admitted.holds(claimedUS) {
		h.found.add(Serial, "wrong_admitted_at", fmt.Sprintf("admitted_at is %s, which is %d, but it was sent at %d and first heard of at %d",
			o.record.AdmittedAt.Format(time.RFC3339Nano), claimedUS, o.sentUS, heardUS), o)
	}
	o.admitted = period{claimedUS, claimedUS}
}

// recent says whether a dose was admitted within the window before some moment of a period.
func (h *hospital) recent(dose *order, at period) certainty { return h.within(h.Window, dose, at) }

func (h *hospital) within(window time.Duration, dose *order, at period) certainty {
	switch {
	case h.Corrections.Age(dose.countsFrom().fromUS, at.toUS) < window-h.Shorter:
		return yes
	case h.Corrections.Age(dose.countsFrom().toUS, at.fromUS) >= window+h.Longer:
		return no
	}
	return maybe
}
