package onceclient

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/gjson"
)

const (
	// sweepGap is how often a feed forgets the tasks that have ended, and looks for those that have waited too long.
	sweepGap = 250 * time.Millisecond
	// maxUnattended leaves a task's goroutine the time to start before its attempt times out.
	maxUnattended = attemptTimeout - 4*sweepGap
)

// A headStart is an attempt that was made before its task had a goroutine.
type headStart struct {
	flight
	ticket
}

// A fedTask is unattended while its first attempt is on a stream and nothing has gone wrong. An acknowledgment then
// ends it. Anything else gives it a goroutine, which goes on from that attempt as if Submit had made it.
type fedTask[T any] struct {
	Submission[T]
	feed  *Feed[T]
	line  []byte
	first headStart

	mu sync.Mutex
	// claimed says that it is no longer unattended.
	claimed bool
}

func (t *fedTask[T]) catch(answer Attempt) (taken bool) {
	state := stateIn(answer.Body)
	if answer.HTTP != http.StatusOK || !state.Final() {
		t.attend()
		return false
	}
	if !t.claim(func() {}) {
		return false
	}
	t.first.to.cell.budget.earn(1)
	t.observe(answer)
	t.end(Outcome{State: state, Record: answer.Body})
	return true
}

// attend gives the task a goroutine, unless it has one or has ended.
func (t *fedTask[T]) attend() {
	if t.claim(func() { t.first.landed = t.first.to.cell.newLanding() }) {
		go t.submit(&t.first)
	}
}

// claim succeeds once. Those that fail return only after prepare has run.
func (t *fedTask[T]) claim(prepare func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.claimed {
		return false
	}
	t.claimed = true
	prepare()
	t.first.to.cell.endWait()
	return true
}

func (t *fedTask[T]) isClaimed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.claimed
}

func (t *fedTask[T]) submit(first *headStart) {
	ctx, giveUp := context.WithCancel(t.feed.ctx)
	defer giveUp()
	if !t.Deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, t.Deadline)
		defer cancel()
	}
	ctx = WithObserver(ctx, func(attempt Attempt) {
		if !t.observe(attempt) {
			giveUp()
		}
	})
	c := t.feed.client
	put := message{Method: http.MethodPut, Path: c.taskPath(t.Tenant, t.ID), Authorization: c.authorization, Body: t.Request, line: t.line}
	record, err := submitUntilFinal(ctx, c, put, &progress{headStart: first}, func(r *bareRecord) State { return stateIn(*r) })
	t.end(Outcome{State: stateIn(record), Record: record, Err: err})
}

func (t *fedTask[T]) observe(attempt Attempt) (goOn bool) {
	return t.feed.receiver.Attempted == nil || t.feed.receiver.Attempted(t.Tag, attempt)
}

func (t *fedTask[T]) end(outcome Outcome) {
	defer t.feed.open.Done()
	t.feed.receiver.Ended(t.Tag, outcome)
}

// A bareRecord is one that is kept, and not decoded.
type bareRecord []byte

func (r *bareRecord) UnmarshalJSON(record []byte) error {
	*r = bytes.Clone(record)
	return nil
}

func stateIn(record []byte) State { return State(gjson.GetBytes(record, "state").Str) }

// watch has the task attended if the alarm rings, the feed's context ends or no answer comes. f.mu is held.
func (f *Feed[T]) watch(t *fedTask[T], alarm chan struct{}) {
	tasks := f.watched[alarm]
	if tasks == nil {
		tasks = new([]*fedTask[T])
		f.watched[alarm] = tasks
		go f.keepWatch(alarm)
	}
	*tasks = append(*tasks, t)
}

// keepWatch returns once no task is left under the alarm.
func (f *Feed[T]) keepWatch(alarm chan struct{}) {
	ticker := time.NewTicker(sweepGap)
	defer ticker.Stop()
	for more := true; more; {
		var longest time.Duration
		select {
		case <-ticker.C:
			longest = maxUnattended
		case <-alarm:
		case <-f.ctx.Done():
		}
		var late []*fedTask[T]
		late, more = f.sweep(alarm, longest)
		for _, t := range late {
			t.attend()
		}
	}
}

// sweep drops the tasks that are claimed, and takes out those that have waited for the longest time allowed.
func (f *Feed[T]) sweep(alarm chan struct{}, longest time.Duration) (late []*fedTask[T], more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	tasks, now := f.watched[alarm], time.Now()
	*tasks = slices.DeleteFunc(*tasks, func(t *fedTask[T]) bool {
		if now.Sub(t.first.start) < longest {
			return t.isClaimed()
		}
		late = append(late, t)
		return true
	})
	if len(*tasks) == 0 {
		delete(f.watched, alarm)
	}
	return late, len(*tasks) > 0
}
