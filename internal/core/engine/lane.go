package engine

import (
	"bytes"
	"iter"
)

// A lane is a first-in, first-out queue of claims, in position order. A task
// only ever waits for claims ahead of its own, so nothing can deadlock.
type lane struct {
	set         *laneSet
	first, last *claim
	// newest is the latest of the claims that have only reserved room.
	newest *claim
	// claims counts the reserved ones too.
	claims int
	// unsure counts the calls that are in doubt or belong to a closed epoch.
	// Nothing can be known to arrive after those, so they hold the whole lane.
	unsure int
}

// A laneSet is the lanes of one name: those of calls, one for each system, or that of
// a stored value, which is the first. It exists while any of them has a claim.
type laneSet struct {
	named  link[laneSet]
	claims int
	key    []byte
	lanes  []lane
	// These are the memory for most keys and lanes.
	laneSpace [usualCalls]lane
	keySpace  [48]byte
}

// A claim is a task's place in a lane. Until the task has a position it only reserves
// room there, and is not in the queue. Its lane is nil once it has left.
type claim struct {
	lane          *lane
	ahead, behind *claim
	// older and newer link the claims that have only reserved room, in order of admission.
	older, newer *claim
	task         *Task
	// call is nil in a stored value's lane, where tag is that of the plan's Claim.
	call *call
	tag  string
	// awaited says that a task behind it waits for it, or did when it last ran.
	awaited bool
}

// laneOf names the lane of one of a task's calls. Total ordering is nothing more than
// one lane for every instance.
func (e *Engine) laneOf(plan *Plan, call int, to *instance) (name string, inLane bool) {
	if e.state.Settings.GetTotal() {
		return to.label, true
	}
	return plan.Lanes[call], plan.Lanes[call] != ""
}

// callLanesKey is valid until the next use of the engine's scratch.
func (e *Engine) callLanesKey(tenant, name string) []byte {
	if e.state.Settings.GetTotal() {
		tenant = ""
	}
	e.scratch = append(append(append(append(e.scratch[:0], 'c'), tenant...), '/'), name...)
	return e.scratch
}

// findLanes returns nil if no task has a claim in them.
func (e *Engine) findLanes(key []byte) *laneSet {
	return e.lanes.findBytes(key, func(set *laneSet) bool { return bytes.Equal(set.key, key) })
}

// openLanes returns a set that the caller must reserve room in.
func (e *Engine) openLanes(key []byte) *laneSet {
	if set := e.findLanes(key); set != nil {
		return set
	}
	set := e.spareLanes.take()
	if set == nil {
		set = &laneSet{}
		set.lanes = append(set.laneSpace[:0], make([]lane, max(1, len(e.systems)))...)
		for i := range set.lanes {
			set.lanes[i].set = set
		}
	}
	set.key = append(set.keySpace[:0], key...)
	e.lanes.addBytes(&set.named, key, set)
	return set
}

func (l *lane) all() iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		for c := l.first; c != nil && yield(c); c = c.behind {
		}
	}
}

// lastWith returns the last claim in the queue that has the tag, or nil.
func (l *lane) lastWith(tag string) *claim {
	c := l.last
	for c != nil && c.tag != tag {
		c = c.ahead
	}
	return c
}

// newestWith is lastWith for the claims that have only reserved room.
func (l *lane) newestWith(tag string) *claim {
	c := l.newest
	for c != nil && c.tag != tag {
		c = c.older
	}
	return c
}

func (l *lane) reserve(c *claim, task *Task, call *call) {
	*c = claim{lane: l, task: task, call: call, older: l.newest}
	if l.newest != nil {
		l.newest.newer = c
	}
	l.newest = c
	l.claims++
	l.set.claims++
}

// endReservation does nothing if the claim has joined its lane.
func (c *claim) endReservation() {
	if c.lane.newest == c {
		c.lane.newest = c.older
	} else if c.newer != nil {
		c.newer.older = c.older
	}
	if c.older != nil {
		c.older.newer = c.newer
	}
	c.older, c.newer = nil, nil
}

// join puts the claim in the lane where it has reserved room, if it has any. Its place is the
// last, unless its task is being replayed.
func (c *claim) join() {
	l := c.lane
	if l == nil {
		return
	}
	c.endReservation()
	for c.ahead = l.last; c.ahead != nil && c.ahead.task.Position > c.task.Position; {
		c.ahead, c.behind = c.ahead.ahead, c.ahead
	}
	if c.ahead == nil {
		l.first = c
	} else {
		c.ahead.behind = c
	}
	if c.behind == nil {
		l.last = c
	} else {
		c.behind.ahead = c
	}
}

// wakeBehind wakes whoever may have waited for the claim. Those that must still wait say so again.
func (e *Engine) wakeBehind(c *claim) {
	for next := c.behind; c.awaited && next != nil; next = next.behind {
		if e.wake(next.task); c.call != nil {
			break // A call waits only for the one just ahead, but a reader may wait for any.
		}
	}
	c.awaited = false
}

// leave takes the claim out of its lane, and wakes whoever may have waited for it.
func (e *Engine) leave(c *claim) {
	l := c.lane
	if l == nil {
		return
	}
	e.wakeBehind(c)
	c.endReservation()
	if l.first == c {
		l.first = c.behind
	} else if c.ahead != nil {
		c.ahead.behind = c.behind
	}
	if l.last == c {
		l.last = c.ahead
	} else if c.behind != nil {
		c.behind.ahead = c.ahead
	}
	*c = claim{}
	l.claims--
	if l.set.claims--; l.set.claims == 0 {
		e.lanes.remove(&l.set.named)
		e.spareLanes.keep(l.set)
	}
}
