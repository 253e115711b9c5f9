package onceclient

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// turnsOf has requests wait, one for each letter, which names its tenant. They were made in that order, and come
// to the queue in the reverse order, as after refusals. It returns their tenants in the order of their turns.
func turnsOf(t *testing.T, tenants string, age time.Duration) (turns string) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		var tickets []ticket
		for range tenants {
			tickets = append(tickets, newTicket())
		}
		for i, place := range slices.Backward(tickets) {
			q.join(&waiter{line{tenant: strings.ToLower(tenants[i : i+1])}, place, func() { turns += tenants[i : i+1] }})
		}
		time.Sleep(age)
		for w := q.next(nil); w != nil; w = q.next(w) {
			w.call()
		}
	})
	return turns
}

func TestTenantsTakeTurnsAndEachSendsItsOldestFirst(t *testing.T) {
	if got, want := turnsOf(t, "Aaaabcd", overdueAfter), "dcbAaaa"; got != want {
		t.Errorf("the turns went to %s, want %s", got, want)
	}
}

func TestALargeTenantsOverdueRequestsGetEverySecondTurn(t *testing.T) {
	if got, want := turnsOf(t, "Aaaabcd", overdueAfter+1), "Adacaba"; got != want {
		t.Errorf("the turns went to %s, want %s", got, want)
	}
}

func TestARequestThatGivesUpHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b budget
		gone, giveUp := context.WithCancel(t.Context())
		giveUp()
		for range 100 { // It is called and gives up at once, and either may be noticed first.
			_ = b.wait(gone, t.Context(), line{}, newTicket())
		}
		if err := b.wait(t.Context(), t.Context(), line{}, newTicket()); err != nil {
			t.Error(err)
		}
		synctest.Wait()
		q, front, behind := &b.queue, &waiter{ticket: newTicket()}, &waiter{ticket: newTicket()}
		if !q.join(front) || q.next(nil) != front || q.join(behind) {
			t.Error("not just one was at the front")
		}
		if q.withdraw(behind); q.next(front) != nil || q.busy || q.all.Len()+q.rota.Len()+len(q.lines) > 0 {
			t.Error("something is left in the queue")
		}
	})
}

func TestANewTaskPassesItsTenantsResendsOnlyUntilTheyAreOverdue(t *testing.T) {
	replica := newFakeReplica(t, succeed)
	c := connect(t, []*fakeReplica{replica})
	q := &c.home("h1", 0).budget.queue
	q.busy = true // The queue stands still.
	waiting := func(tenant string, age time.Duration) {
		w := &waiter{line{tenant: tenant}, newTicket(), nil}
		w.issued = w.issued.Add(-age)
		q.mu.Lock()
		defer q.mu.Unlock()
		q.add(w)
	}
	waiting("h2", 2*overdueAfter)
	waiting("h1", -time.Hour)
	complete(t, c)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	var attempts []Attempt
	_, err := Submit(WithObserver(ctx, func(a Attempt) { attempts = append(attempts, a) }), c, "h2", "o1", aPayment)
	if !errors.Is(err, context.DeadlineExceeded) || replica.requests.Load() != 1 {
		t.Errorf("got %v, after %d requests", err, replica.requests.Load())
	}
	wantStatuses(t, attempts, 0)
}

func TestATurnThatMeetsABriefOutageIsStillEarnedBack(t *testing.T) {
	refuse := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "0")
		w.WriteHeader(http.StatusTooManyRequests)
	}
	c := connect(t, []*fakeReplica{newFakeReplica(t, inTurn(refuse, answer(503, ""), succeed))})
	b := &c.home("h1", 0).budget
	wantStatuses(t, complete(t, c), 429, 503, 200)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.debt != 0 {
		t.Errorf("a debt of %d is left", b.debt)
	}
}

func TestATenantsOverdueReadsHoldBackNoneOfItsTasks(t *testing.T) {
	c := connect(t, []*fakeReplica{newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			succeed(w, r)
			return
		}
		w.Header().Set("Retry-After", "0")
		w.WriteHeader(http.StatusTooManyRequests)
	})})
	q := &c.home("h1", 0).budget.queue
	q.busy = true // The queue stands still.
	go c.Record(t.Context(), "h1", "o0")
	for aged := false; !aged; runtime.Gosched() {
		q.mu.Lock()
		if aged = q.all.Len() > 0; aged {
			oldest(&q.all).issued = time.Now().Add(-2 * overdueAfter)
		}
		q.mu.Unlock()
	}
	complete(t, c)
}
