package audit

import (
	"fmt"
	"net/http"
)

// checkCancellations holds each answer to a cancellation against the cabinet's log.
func (h *hospital) checkCancellations(o *order) {
	for _, a := range o.answers {
		switch {
		case a.Op != opCancel:
		case a.HTTP == http.StatusOK && o.released() && h.speaksFor(o, a):
			h.found.add(NoGuess, "cancelled_but_released", fmt.Sprintf("its cancellation got 200 at %d, but its dose was released", a.EndUS), o)
			return
		case a.HTTP == http.StatusConflict && !o.released():
			h.found.add(NoGuess, "too_late_for_nothing", fmt.Sprintf("its cancellation got 409 at %d, but no dose was released", a.EndUS), o)
			return
		}
	}
}

// speaksFor is false if the order's record may have expired before the cancellation came, or the
// first cancellation before the order came.
func (h *hospital) speaksFor(o *order, cancellation *answer) bool {
	cancelledUS, lastSentUS := int64(never), int64(0)
	for _, a := range o.answers {
		switch a.Op {
		case opCancel:
			cancelledUS = min(cancelledUS, a.StartUS)
		case opOrder:
			lastSentUS = max(lastSentUS, a.EndUS)
		}
	}
	return !h.mayHaveExpired(o, cancellation.EndUS) && min(o.seenUS, lastSentUS)-cancelledUS < (h.Retention-h.ClockSlack).Microseconds()
}
