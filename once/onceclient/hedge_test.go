package onceclient

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestATaskThatWaitsAtATroubledReplicaIsSentToAnotherToo(t *testing.T) {
	hang := func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}
	for name, trouble := range map[string]http.HandlerFunc{"unready": answer(503, ""), "silent": hang} {
		t.Run(name, func(t *testing.T) {
			var cell []*fakeReplica
			var struck atomic.Bool
			for i := range 3 {
				cell = append(cell, newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
					if struck.Swap(true) {
						succeed(w, r)
						return
					}
					cell[i].ready.Store(&trouble)
					hang(w, r)
				}))
				cell[i].ready.Store(new(answer(200, "ok")))
			}
			c := connect(t, cell)
			attempts := complete(t, c)
			wantStatuses(t, attempts, 0, 200)
			if !attempts[1].Start.Before(attempts[0].End) {
				t.Error("the second attempt waited for the first to end")
			}
			for range 10 {
				if got := complete(t, c)[0].Replica; got == attempts[0].Replica {
					t.Fatal("a new task went to the troubled replica")
				}
			}
		})
	}
}

func TestRequestsOfTheirOwnPreferTheLeaderOnlyWhileTheLoadIsModest(t *testing.T) {
	cell := newCell()
	for range 3 {
		cell.add("replica", 0)
	}
	cell.replicas[1].publish(standing{leads: true})
	firstChoices := func() map[*replica]bool {
		chosen := map[*replica]bool{}
		for range 3 {
			chosen[cell.choices(nil, silent, nil)[0]] = true
		}
		return chosen
	}
	if chosen := firstChoices(); len(chosen) != 1 || !chosen[cell.replicas[1]] {
		t.Errorf("a light load went to %d replicas, or missed the leader", len(chosen))
	}
	if cell.flights.count.Store(modestLoad); len(firstChoices()) != 1 {
		t.Error("a few requests among many lines were spread")
	}
	if cell.requests.Store(modestRequests); len(firstChoices()) != 3 {
		t.Error("a heavy load was not spread")
	}
	cell.flights.count.Store(0)
	if cell.noteOverload(Attempt{HTTP: http.StatusTooManyRequests, End: time.Now().Add(time.Hour)}); len(firstChoices()) != 3 {
		t.Error("an overload was not spread")
	}
}

func TestTasksAreStillSentWhenNobodyIsReady(t *testing.T) {
	cell := []*fakeReplica{newFakeReplica(t, succeed), newFakeReplica(t, succeed)}
	for _, replica := range cell {
		replica.ready.Store(new(answer(503, "")))
	}
	c := connect(t, cell)
	for known := c.directory.Load().cells[0].replicas; known[0].rank() != unready || known[1].rank() != unready; {
		complete(t, c)
	}
	wantStatuses(t, complete(t, c), 200)
}

func TestAHedgeThatIsTooEarlyLeavesTheFateOpen(t *testing.T) {
	var cell []*fakeReplica
	var struck atomic.Bool
	for i := range 2 {
		cell = append(cell, newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
			if struck.Swap(true) {
				answer(422, `{"cause":"too_early"}`)(w, r)
				return
			}
			cell[i].ready.Store(new(answer(503, "")))
			<-t.Context().Done()
		}))
		cell[i].ready.Store(new(answer(200, "ok")))
	}
	_, err := submit(t.Context(), connect(t, cell))
	if _, isProblem := errors.AsType[*Problem](err); err == nil || isProblem {
		t.Errorf("the first attempt was still on its way, and the caller got %T: %v", err, err)
	}
}

// Each replica judges a provider's token by its own clock and its own copy of the keys, so one may deny what another has admitted.
func TestAHedgeThatIsDeniedDoesNotHideTheAcknowledgment(t *testing.T) {
	for _, status := range []int{http.StatusUnauthorized, http.StatusForbidden} {
		var cell []*fakeReplica
		var struck atomic.Bool
		denied := make(chan struct{})
		for i := range 2 {
			cell = append(cell, newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
				if struck.Swap(true) {
					w.WriteHeader(status)
					return
				}
				cell[i].ready.Store(new(answer(503, "")))
				select {
				case <-denied:
					succeed(w, r)
				case <-t.Context().Done():
				}
			}))
			cell[i].ready.Store(new(answer(200, "ok")))
		}
		task, err := submit(WithObserver(t.Context(), func(a Attempt) {
			if a.HTTP == status {
				close(denied)
			}
		}), connect(t, cell))
		if err != nil || task.State != "done" {
			t.Errorf("the first replica acknowledged the task, and the caller got %q, %v", task.State, err)
		}
	}
}
