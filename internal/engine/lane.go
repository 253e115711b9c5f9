package engine

import "iter"

// A lane is a first-in, first-out queue of claims, in position order. A task
// only ever waits for claims ahead of its own, so nothing can deadlock.
type lane struct {
	name        laneName
	first, last *claim
	claims      int
	// unsure counts the calls that are in doubt or belong to a closed epoch.
	// Nothing can be known to arrive after those, so they hold the whole lane.
	unsure int
}

type laneName struct {
	// system is nil for a subject's lane.
	system      *system
	group, name string
}

// A claim is a task's place in a lane. Its lane is nil once it has left.
type claim struct {
	lane          *lane
	ahead, behind *claim
	task          *Task
	// call is nil in a subject's lane.
	call *call
}

func subjectLane(group, subject string) laneName {
	return laneName{group: group, name: subject}
}

// callLane names the lane of a task's call, if it has one. Total ordering is
// nothing more than one lane for each system.
func (e *Engine) callLane(system *system, group string, plan Plan) (laneName, bool) {
	if e.state.Settings.GetTotal() {
		return laneName{system: system}, true
	}
	name := plan.Lanes[system.index]
	return laneName{system, group, name}, name != ""
}

func (l *lane) length() int {
	if l == nil {
		return 0
	}
	return l.claims
}

func (l *lane) all() iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		for c := l.first; c != nil && yield(c); c = c.behind {
		}
	}
}

func (e *Engine) join(name laneName, c *claim, task *Task, call *call) {
	l := e.lanes[name]
	if l == nil {
		l = &lane{name: name}
		e.lanes[name] = l
	}
	*c = claim{lane: l, ahead: l.last, task: task, call: call}
	if l.last == nil {
		l.first = c
	} else {
		l.last.behind = c
	}
	l.last = c
	l.claims++
}

// leave takes the claim out of its lane, and wakes whoever may have waited for it.
func (e *Engine) leave(c *claim) {
	l := c.lane
	if l == nil {
		return
	}
	// A call waits only for the one just ahead, but a task in a subject's lane
	// may wait for any.
	for next := c.behind; next != nil; next = next.behind {
		e.wake(next.task)
		if c.call != nil {
			break
		}
	}
	if c.ahead == nil {
		l.first = c.behind
	} else {
		c.ahead.behind = c.behind
	}
	if c.behind == nil {
		l.last = c.ahead
	} else {
		c.behind.ahead = c.ahead
	}
	*c = claim{}
	if l.claims--; l.claims == 0 {
		delete(e.lanes, l.name)
	}
}
