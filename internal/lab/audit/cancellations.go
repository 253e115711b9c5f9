package audit

import (
	"fmt"
	"net/http"
)

// checkCancellations holds each answer to a cancellation against the cabinet's log, and each
// cancelled order against the cancellations that were sent.
func (h *hospital) checkCancellations(o *order) {
	if o.state() == failed && o.record.Reason == "cancelled" && min(o.cancelledUS(), h.firstHoldUS(o), h.supersededUS(o)) > o.endedUS && !h.mayBeCutOff(o) {
		h.found.add(NoGuess, "cancelled_by_nobody", fmt.Sprintf("it had ended as cancelled by %d, before any cancellation was sent", o.endedUS), o)
	}
	last := o // A cancellation answers for the order's overrides too.
	for last.override != nil && !last.released() {
		last = last.override
	}
	for _, a := range o.answers {
		switch {
		case a.Op != opCancel:
		case a.HTTP == http.StatusOK && last.released() && h.speaksFor(last, a):
			h.found.add(NoGuess, "cancelled_but_released", fmt.Sprintf("its cancellation got 200 at %d, but its dose was released", a.EndUS), o)
			return
		case a.HTTP == http.StatusConflict && !last.released():
			h.found.add(NoGuess, "too_late_for_nothing", fmt.Sprintf("its cancellation got 409 at %d, but no dose was released", a.EndUS), o)
			return
		case a.HTTP == http.StatusAccepted && a.EndUS < o.sentUS:
			h.found.add(NoGuess, "unsettled_for_nothing", fmt.Sprintf("its cancellation got 202 at %d, before the order was sent", a.EndUS), o)
			return
		}
	}
}

// cancelledUS is the start of the first cancellation that covers the order.
func (o *order) cancelledUS() int64 {
	us := int64(never)
	if o.first != nil {
		us = o.first.cancelledUS()
	}
	for _, a := range o.answers {
		if a.Op == opCancel {
			us = min(us, a.StartUS)
		}
	}
	return us
}

// speaksFor is false if the order's record may have expired before the cancellation came, or the
// first cancellation before the order came.
func (h *hospital) speaksFor(o *order, cancellation *answer) bool {
	var lastSentUS int64
	for _, a := range o.answers {
		if a.Op == opOrder {
			lastSentUS = max(lastSentUS, a.EndUS)
		}
	}
	return !h.mayHaveExpired(o, cancellation.EndUS) && min(o.seenUS, lastSentUS)-o.cancelledUS() < (h.Retention-h.ClockSlack).Microseconds()
}
