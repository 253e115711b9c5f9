package credit

import (
	"strings"

	"github.com/tidwall/btree"
)

// A Queue has the tasks that are held back at one instance, in a line for each tenant. It is not saved, and what
// First returns follows from the Ledger alone. A line that has no credit sleeps until it will, or until it is
// reviewed, so it costs nothing meanwhile. The zero Queue is empty.
type Queue struct {
	byTenant map[string]*line
	byTask   map[uint64]*line
	// awake has lines by their first tasks, and asleep by their due ticks and then by those.
	awake  btree.Map[uint64, *line]
	asleep btree.Map[uint64, *btree.Map[uint64, *line]]
	// callTicks is what those due ticks were worked out with.
	callTicks uint64
}

// A line is never empty.
type line struct {
	tenant string
	tasks  btree.Set[uint64]
	// dueTick is zero while it is awake.
	dueTick uint64
}

// Len counts the tasks.
func (q *Queue) Len() int { return len(q.byTask) }

// Insert holds back a task, which is known by its number.
func (q *Queue) Insert(tenant string, task uint64) {
	if q.byTenant == nil {
		q.byTenant, q.byTask = map[string]*line{}, map[uint64]*line{}
	}
	l := q.byTenant[tenant]
	if l == nil {
		l = &line{tenant: strings.Clone(tenant)}
		q.byTenant[l.tenant] = l
	} else {
		q.unlist(l)
	}
	q.byTask[task] = l
	l.tasks.Insert(task)
	q.listAwake(l)
}

// Delete does nothing for a task that is not held back.
func (q *Queue) Delete(task uint64) {
	l := q.byTask[task]
	if l == nil {
		return
	}
	q.unlist(l)
	delete(q.byTask, task)
	if l.tasks.Delete(task); l.tasks.Len() == 0 {
		delete(q.byTenant, l.tenant)
		return
	}
	q.listAwake(l)
}

// Review must follow anything that may end one of the tenant's debts. It reports whether its line was asleep.
func (q *Queue) Review(tenant string) bool {
	l := q.byTenant[tenant]
	if l == nil || l.dueTick == 0 {
		return false
	}
	q.unlist(l)
	q.listAwake(l)
	return true
}

// ReviewAll must follow Ledger.Clear.
func (q *Queue) ReviewAll() { q.wakeThrough(^uint64(0)) }

// First returns the earliest task whose tenant has credit at that tick.
func (q *Queue) First(ledger Ledger, tick, callTicks uint64) (task uint64, found bool) {
	if q.callTicks != callTicks {
		q.callTicks = callTicks
		q.ReviewAll()
	}
	q.wakeThrough(tick)
	for {
		task, l, found := q.awake.Min()
		if !found {
			return 0, false
		}
		dueTick := ledger.DueTick(l.tenant, callTicks)
		if dueTick <= tick {
			return task, true
		}
		q.unlist(l)
		q.listAsleep(l, dueTick)
	}
}

func (q *Queue) wakeThrough(tick uint64) {
	for {
		dueTick, lines, found := q.asleep.Min()
		if !found || dueTick > tick {
			return
		}
		q.asleep.Delete(dueTick)
		for _, l := range lines.Values() {
			q.listAwake(l)
		}
	}
}

func (q *Queue) listAwake(l *line) {
	l.dueTick = 0
	q.awake.Set(l.first(), l)
}

func (q *Queue) listAsleep(l *line, dueTick uint64) {
	lines, found := q.asleep.Get(dueTick)
	if !found {
		lines = new(btree.Map[uint64, *line])
		q.asleep.Set(dueTick, lines)
	}
	l.dueTick = dueTick
	lines.Set(l.first(), l)
}

func (q *Queue) unlist(l *line) {
	if l.dueTick == 0 {
		q.awake.Delete(l.first())
		return
	}
	lines, _ := q.asleep.Get(l.dueTick)
	lines.Delete(l.first())
}

func (l *line) first() uint64 {
	task, _ := l.tasks.Min()
	return task
}
