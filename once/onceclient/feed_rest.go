package onceclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
)

// longestSleep bounds the alarm of a task that waits only for its turn. It needs one to hear that the feed has ended.
const longestSleep = time.Hour

// A rest is what a fedTask waits for before its next round: a time, and then a turn from ration, if any.
type rest struct {
	until  time.Time
	ration *budget
	// place is nil until it has joined the queue.
	place  *waiter
	called atomic.Bool
	alarm  alarm
}

// wake reports whether the next round may begin. If not, the task will be nudged again, or has been ended.
func (t *fedTask[T]) wake() bool {
	r, rest, now := &t.round, t.rest, time.Now()
	t.feed.alarms.clear(rest.alarm)
	why := t.givenUp()
	if why == nil && r.client.closed.Err() != nil {
		why = ErrClosed
	}
	next := rest.until
	switch {
	case why != nil:
		t.endResting(why)
		return false
	case now.Before(rest.until):
	case rest.ration == nil || rest.called.Load():
		return true
	default:
		if next = now.Add(longestSleep); rest.place == nil {
			rest.place = &waiter{r.lineOf(r.tenant), t.known.tries.place, func() {
				rest.called.Store(true)
				t.nudge()
			}}
			rest.ration.join(r.client.closed, rest.place)
		}
	}
	if !t.deadline.IsZero() && t.deadline.Before(next) {
		next = t.deadline
	}
	rest.alarm = alarm{next, t.known.tries.place.number, t}
	t.feed.alarms.set(rest.alarm)
	return false
}

func (t *fedTask[T]) endResting(why error) {
	if t.over = true; t.rest.place != nil {
		t.rest.ration.queue.withdraw(t.rest.place)
	}
	if last := t.round.last; last != nil {
		t.end(Outcome{Err: last.after(why)})
		return
	}
	unsent := t.known.tries.unsent(why)
	t.observe(unsent)
	t.end(Outcome{Err: unsent.Err})
}

type alarm struct {
	at     time.Time
	ticket uint64
	owner  owner
}

// alarms nudge a feed's resting tasks, each at its time, and all at once when ctx or closed ends.
// They share one goroutine, which runs only while there are any.
type alarms struct {
	ctx, closed context.Context
	// changed says that there is another first alarm, or none.
	changed chan struct{}

	mu      sync.Mutex
	byTime  *btree.BTreeG[alarm]
	running bool
}

func newAlarms(ctx, closed context.Context) *alarms {
	sooner := func(a, b alarm) bool { return a.at.Before(b.at) || a.at.Equal(b.at) && a.ticket < b.ticket }
	return &alarms{ctx: ctx, closed: closed, changed: make(chan struct{}, 1), byTime: btree.NewBTreeGOptions(sooner, btree.Options{NoLocks: true})}
}

func (s *alarms) set(a alarm) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byTime.Set(a)
	if !s.running {
		s.running = true
		go s.ring()
	} else if first, _ := s.byTime.Min(); first.ticket == a.ticket {
		s.noteChange()
	}
}

func (s *alarms) clear(a alarm) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, wasSet := s.byTime.Delete(a); wasSet && s.byTime.Len() == 0 {
		s.noteChange()
	}
}

func (s *alarms) noteChange() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *alarms) ring() {
	for first, wait, found := s.first(); found; first, wait, found = s.first() {
		if wait <= 0 {
			first.owner.nudge()
			continue
		}
		select {
		case <-time.After(wait):
		case <-s.changed:
		case <-s.ctx.Done():
		case <-s.closed.Done():
		}
	}
}

// first takes that alarm out unless there is still time to wait.
func (s *alarms) first() (_ alarm, wait time.Duration, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, found := s.byTime.Min()
	if s.running = found; s.ctx.Err() == nil && s.closed.Err() == nil {
		wait = time.Until(first.at)
	}
	if wait <= 0 {
		s.byTime.PopMin()
	}
	return first, wait, found
}
