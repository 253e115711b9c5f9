package onceclient

import (
	"context"
	"sync"
	"time"
)

const (
	// maxExtras covers the tasks that wait at one replica, or a second or two of its refusals.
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
	// lines has a channel for each line and one for commonLine. The first in a line fills it.
	lines sync.Map
}

// spend reports whether an extra attempt may be made.
func (b *budget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.debt+answersPerExtra > maxExtras*answersPerExtra {
		return false
	}
	b.debt += answersPerExtra
	return true
}

// earn counts requests that got through.
func (b *budget) earn(answers int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.debt = max(b.debt-answers, 0)
}

// A line is where one tenant's resends wait. Those of admitted tasks have their own: they cost the cell
// little, and must not stand behind new tasks that it has no room for.
type line struct {
	tenant   string
	admitted bool
}

// wait returns when an extra attempt may be made, or ctx or closed has ended. Only the first of each
// line is in the common line, so that a tenant's backlog holds up no other.
func (b *budget) wait(ctx, closed context.Context, own line) error {
	for _, name := range []any{own, commonLine{}} {
		stored, _ := b.lines.LoadOrStore(name, make(chan struct{}, 1))
		front := stored.(chan struct{})
		select {
		case front <- struct{}{}:
			defer func() { <-front }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if !b.spend() && closed.Err() == nil {
		time.Sleep(trickleGap)
	}
	return ctx.Err()
}

type commonLine struct{}

// budgetAfter returns the budget that pays for the attempt after this one. A full lane refuses most of its tasks for
// as long as it is crowded, and would use up the turns of every other lane.
func (c *cell) budgetAfter(last Attempt) *budget {
	if last.metFullLane() {
		return &c.laneBudget
	}
	return &c.budget
}
