package replica

import (
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

// An operator who is told that the cell is fenced goes on to copy the action logs, and those must have the fence's
// mark: see callid.Mark. So a replica shows the fence only once the shims have made their marks. It holds all the same.

// markPatience is how long a shim or a system that is down may keep the fence from showing.
const markPatience = 5 * time.Second

// A marking is a replica's wait for the marks of one fence.
type marking struct {
	// nonce is zero if a restored cell has not had a leader yet.
	nonce uint64
	until time.Duration
}

// awaitMarks follows each look at the engine.
func (r *Replica) awaitMarks() {
	m := &r.marking
	if r.view.fence == nil {
		*m = marking{}
	} else if m.until == 0 || m.nonce != r.view.mark {
		*m = marking{r.view.mark, r.now + markPatience}
	}
}

func (r *Replica) isMarking() bool {
	m := &r.marking
	if r.now >= m.until {
		return false
	}
	if m.nonce == 0 {
		return true
	}
	for _, name := range r.Witnesses {
		if name != engine.OtherCells && !r.shim(name).hasMarked(m.nonce) {
			return true
		}
	}
	return false
}

func (link *shimLink) hasMarked(nonce uint64) bool { return link != nil && link.marked == nonce }

// Shown is the status as an operator is to see it. The wait for the marks shows as a part of the roll call.
func (s Status) Shown() Status {
	if !s.Marking {
		return s
	}
	if s.Halt == engine.Fenced {
		s.Halt = engine.CallingRoll
	}
	s.Role, s.Fence = Recovering, nil
	return s
}
