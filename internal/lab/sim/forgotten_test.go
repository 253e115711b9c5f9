package sim

import (
	"net/http"
	"testing"
	"time"
)

func shortRetentionSetup() setup {
	s := defaultSetup()
	s.window, s.ahead, s.deadline, s.retention = time.Second, 250*ms, 500*ms, 2250*ms
	return s
}

// cancelWhileAhead puts every clock ahead, cancels an order that is not yet sent, and mends the clocks that much later.
func (s scene) cancelWhileAhead(duration time.Duration) *order {
	setClocks(s.cell.replicas, 20*time.Second)
	s.wait(time.Second)
	c := &canceller{job: s.order(plainDrug), since: s.clock(), sending: 1}
	s.cancellers = append(s.cancellers, c)
	s.cancel(c)
	s.await("it is cancelled", func() bool { return c.stopped })
	s.wait(duration)
	setClocks(s.cell.replicas, 0)
	s.await("the cell has followed its clocks", func() bool { return s.cell.time.lead < 0 })
	return c.job
}

func TestACellThatForgotACancellationAndSteppedBackServesOnceItsDateHasPassed(t *testing.T) {
	play(t, shortRetentionSetup(), func(s scene) {
		cancelled := s.cancelWhileAhead(2 * s.setup.retention)
		s.expectAnswer(cancelled, s.cell.leader(), http.StatusUnprocessableEntity)
		began := s.now
		s.demandService(s.unfinished, nil)
		s.expect(s.now-began < 17*time.Second, "it served only after %v", s.now-began)
	})
}

func TestNoRefusalIsExcusedByACancellationThatIsStillKept(t *testing.T) {
	play(t, shortRetentionSetup(), func(s scene) {
		s.place(s.cancelWhileAhead(s.setup.retention / 2))
		s.expect(s.cell.mayHaveForgotten().Before(s.clock()), "refusals are excused until %v", s.cell.mayHaveForgotten())
	})
}
