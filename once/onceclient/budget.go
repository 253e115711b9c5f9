package onceclient

import (
	"context"
	"sync"
	"time"
)

const (
	// maxExtras covers a second or two of a replica's refusals. With more attempts under way, the
	// budget covers one for each, since they may all be waiting at the leader.
	maxExtras = 2000
	// answersPerExtra bounds what extras add to lasting trouble: a tenth of what the cell serves.
	answersPerExtra = 10
	// A cell that serves nothing is still tried every trickleGap.
	trickleGap = 10 * time.Millisecond
)

// A budget rations a cell's extra attempts: hedges, and resends after a 429 or in a long outage.
// They help when one replica is in trouble, and are wasted work when the whole cell is. Were each
// of 100,000 requests to return after its Retry-After, refusing them would leave no time to serve them.
type budget struct {
	mu sync.Mutex
	// debt is the answers that it would take to earn back the extras made.
	debt int
	// covered is the most attempts that have lately been under way, and a quarter to spare.
	covered int
	queue   queue
}

// spend reports whether an extra attempt may be made.
func (b *budget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.debt+answersPerExtra > b.maxDebt() {
		return false
	}
	b.debt += answersPerExtra
	return true
}

func (b *budget) maxDebt() int { return max(maxExtras, b.covered) * answersPerExtra }

// cover is told, at each probe, how many attempts are under way. It forgets half of a peak in two seconds.
// It forgives the debt that only the peak allowed, or a backlog would have to earn that back at a trickle.
func (b *budget) cover(flights int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.covered = max(int(flights+flights/4), b.covered-b.covered/64)
	b.debt = min(b.debt, b.maxDebt())
}

// earn counts requests that got through.
func (b *budget) earn(answers int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.debt = max(b.debt-answers, 0)
}

// holdsBack reports whether the tenant's new tasks must wait behind its overdue ones.
func (b *budget) holdsBack(tenant string) bool { return b.queue.hasOverdue(line{tenant: tenant}) }

// join has w called, on another goroutine, when it may make an extra attempt or closed has ended.
func (b *budget) join(closed context.Context, w *waiter) {
	if b.queue.join(w) {
		go b.giveTurns(closed)
	}
}

func (b *budget) giveTurns(closed context.Context) {
	for w := b.queue.next(nil); w != nil; w = b.queue.next(w) {
		if !b.spend() && closed.Err() == nil {
			time.Sleep(trickleGap)
		}
		w.call()
	}
}

// wait returns when an extra attempt may be made, or ctx or closed has ended.
func (b *budget) wait(ctx, closed context.Context, own line, t ticket) error {
	called := make(chan struct{})
	w := &waiter{own, t, func() { close(called) }}
	b.join(closed, w)
	select {
	case <-called:
	case <-ctx.Done():
		b.queue.withdraw(w)
	}
	return ctx.Err()
}

// budgetAfter returns the budget that pays for the attempt after this one. A full lane refuses most of its tasks for
// as long as it is crowded, and would use up the turns of every other lane.
func (c *cell) budgetAfter(last Attempt) *budget {
	if last.metFullLane() {
		return &c.laneBudget
	}
	return &c.budget
}
