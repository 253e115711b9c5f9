package onceclient

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
)

// overdueAfter is how long a request may be passed by later ones. If that went on for as long as an overload
// lasts, the largest tenants' requests would get through only as their callers gave up, and nobody would
// learn how those tasks had ended.
const overdueAfter = 20 * time.Second

// A line is where one tenant's resends wait. Those of admitted tasks have their own: they cost the cell
// little, and must not stand behind new tasks that it has no room for. So do reads and the like, which
// are refused for reasons of their own, and must hold back no task.
type line struct {
	tenant           string
	admitted, noTask bool
}

func (r request) lineOf(tenant string) line {
	return line{tenant, r.task != nil && r.task.admitted, r.task == nil}
}

// A ticket is a request's place in any line, however often it has to come back.
type ticket struct {
	number uint64
	issued time.Time
}

var ticketsIssued atomic.Uint64

func newTicket() ticket { return ticketAt(time.Now()) }

func ticketAt(now time.Time) ticket { return ticket{ticketsIssued.Add(1), now} }

func (t ticket) overdue() bool { return time.Since(t.issued) > overdueAfter }

// A queue lets one request at a time to its front. The lines take turns, so that a tenant's backlog holds up
// no other. But while any request is overdue, every second turn goes to the oldest of all.
type queue struct {
	mu sync.Mutex
	// busy says that turns are being given, and byAge that the latest went to a request for being the oldest.
	busy, byAge bool
	all         waiters
	// rota has the *waiters of each line that has any, in the order of their turns.
	rota  list.List
	lines map[line]*list.Element
}

// waiters are kept by the numbers of their tickets.
type waiters = btree.Map[uint64, *waiter]

type waiter struct {
	line
	ticket
	// call says that its turn has come. It must not block.
	call func()
}

// join reports whether the queue was idle. The caller must then see that next is called until it returns nil.
func (q *queue) join(w *waiter) (wasIdle bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.add(w)
	wasIdle, q.busy = !q.busy, true
	return wasIdle
}

// withdraw does nothing if the request has got to the front.
func (q *queue) withdraw(w *waiter) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, waits := q.all.Get(w.number); waits {
		q.remove(w)
	}
}

// hasOverdue reports whether a request in that line is overdue.
func (q *queue) hasOverdue(own line) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	place := q.lines[own]
	return place != nil && oldest(place.Value.(*waiters)).overdue()
}

// next ends the turn of the one at the front, if any, and returns who follows it.
func (q *queue) next(front *waiter) *waiter {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.busy = q.all.Len() > 0; !q.busy {
		return nil
	}
	if front != nil && q.lines[front.line] != nil {
		q.rota.MoveToBack(q.lines[front.line])
	}
	next := oldest(&q.all)
	if q.byAge = !q.byAge && next.overdue(); !q.byAge {
		next = oldest(q.rota.Front().Value.(*waiters))
	}
	q.remove(next)
	return next
}

func (q *queue) add(w *waiter) {
	if q.lines == nil {
		q.lines = map[line]*list.Element{}
	}
	if q.lines[w.line] == nil {
		q.lines[w.line] = q.rota.PushBack(new(waiters))
	}
	q.lines[w.line].Value.(*waiters).Set(w.number, w)
	q.all.Set(w.number, w)
}

func (q *queue) remove(w *waiter) {
	q.all.Delete(w.number)
	place := q.lines[w.line]
	own := place.Value.(*waiters)
	if own.Delete(w.number); own.Len() == 0 {
		q.rota.Remove(place)
		delete(q.lines, w.line)
	}
}

func oldest(among *waiters) *waiter {
	_, w, _ := among.Min()
	return w
}
