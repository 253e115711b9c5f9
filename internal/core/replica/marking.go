package replica

import (
	"slices"
	"strings"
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

// unmarked names the shims that have yet to make the fence's marks, with spaces between.
func (r *Replica) unmarked() string {
	if r.view.fence == nil {
		return ""
	}
	return strings.Join(slices.DeleteFunc(slices.Clone(r.Witnesses), func(name string) bool {
		return name == engine.OtherCells || r.shim(name).hasMarked(r.marking.nonce)
	}), " ")
}

func (link *shimLink) hasMarked(nonce uint64) bool {
	if link == nil || nonce == 0 {
		return false
	}
	return link.marked == nonce
}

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
