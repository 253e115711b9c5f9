package sim

import (
	"time"

	"larchfield.example/unidose/internal/core/replica"
)

// fairDeadline is the shortest under which service is demanded. A sound cell can rightly
// miss a shorter one every time: each call may take 200 ms, and so may the commits between.
const fairDeadline = time.Second

// makeDeadlineFair plays an admin who sees a task fail in a healed cell, and lengthens the deadline.
func (w *world) makeDeadlineFair() {
	if w.setup.deadline >= fairDeadline {
		return
	}
	w.reached["deadline lengthened"]++
	w.setup.deadline = fairDeadline
	for _, c := range w.cells {
		isFair := func() bool { return c.furthest().Settings().GetDeadlineMs() == w.setup.settings().DeadlineMs }
		for limit := w.now + w.recoveryLimit(); w.err == nil && !isFair(); w.until(time.Second, isFair) {
			if w.now > limit {
				w.fail("no progress: cell %s takes no longer deadline", c.name)
			}
			request := w.settingsRequest(w.setup.settings(), "the deadline is too short")
			w.ask(oneOf(w.random, c.replicas...), request, time.Second, func(*replica.Answer) {})
		}
	}
}
