package onceclient

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = time.Second
)

// A retry decides what a request must wait for before each round. It never waits itself, so
// it serves both a caller and a task of a Feed.
type retry struct {
	place   ticket
	rounds  int
	backoff time.Duration
	// paid is the budget that its latest turn was taken from, if any. A turn lasts through a brief outage, which
	// says nothing of how much the cell can take.
	paid *budget
}

func newRetry(place ticket) retry { return retry{place: place, backoff: minBackoff} }

// heldBackBy keeps a new task from passing those of its tenant that are overdue. It returns the budget
// that must first give it a turn, if any.
func (t *retry) heldBackBy(c *Client, r *request, tenant string) *budget {
	if ration := &c.home(tenant, 0).budget; r.task != nil && !r.task.admitted && ration.holdsBack(tenant) {
		t.paid = ration
	}
	return t.paid
}

// unsent stands for a task that was given up while it was held back.
func (t *retry) unsent(why error) Attempt {
	return Attempt{Start: t.place.issued, End: time.Now(), Err: fmt.Errorf("%w (it waited behind earlier requests, and was not sent)", why)}
}

// noteAnswer lets a turn earn back itself and one more, so that a backlog clears ever faster.
func (t *retry) noteAnswer() {
	if t.paid != nil {
		t.paid.earn(2 * answersPerExtra)
	}
}

// noteRefusal returns how long to pause, and the budget that must then give the request a turn, if any.
func (t *retry) noteRefusal(c *Client, r *request, tenant string, last *Attempt) (time.Duration, *budget) {
	r.allowFor(last)
	home, lasting := cmp.Or(r.cell, c.home(tenant, 0)), t.backoff == maxBackoff
	wait, overloaded, ration := t.backoff, last.HTTP == http.StatusTooManyRequests, home.budgetAfter(*last)
	t.rounds, t.backoff = t.rounds+1, min(t.backoff*3/2, maxBackoff)
	if overloaded {
		wait = last.retryAfter()
	} else if lasting && r.cell == nil && tenant != "" {
		c.doubt(home)
	}
	if t.paid == &home.budget && ration != t.paid { // The cell had room, so the turn was not wasted on it.
		t.paid.earn(answersPerExtra)
	}
	// The random part keeps those who were refused together from returning together.
	wait += rand.N(wait / 2)
	// An outage that has lasted builds a backlog just as an overload does.
	if !overloaded && !lasting {
		return wait, nil
	}
	t.paid = ration
	return wait, ration
}
