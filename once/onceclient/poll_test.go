package onceclient

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestMoreDeferredTasksAreAskedAfterAtOnceAsTheyAreFoundToHaveEnded(t *testing.T) {
	const tasks = 3 * minPolls
	var seen sync.Map
	var asked atomic.Int64
	allAsked := make(chan struct{})
	replica := newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		if _, again := seen.LoadOrStore(r.URL.Path, true); !again {
			w.Header().Set("Retry-After", "1")
			answer(http.StatusAccepted, `{"state":"pending"}`)(w, r)
			return
		}
		// After its first answers, the replica gives none until all the rest are asked after together.
		if number := asked.Add(1); number == tasks {
			close(allAsked)
		} else if number > minPolls {
			select {
			case <-allAsked:
			case <-r.Context().Done():
			}
		}
		succeed(w, r)
	})
	c := connect(t, []*fakeReplica{replica})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// A connection takes only 100 requests until it has read the server's settings, which come before any answer.
	replica.ready.Store(&succeed)
	if err := c.DoAt(ctx, replica.URL, http.MethodGet, "/readyz", nil, nil); err != nil {
		t.Fatal(err)
	}
	var sending sync.WaitGroup
	var unanswered atomic.Int64
	for i := range tasks {
		sending.Go(func() {
			ctx := WithObserver(ctx, func(a Attempt) {
				if a.Err != nil {
					unanswered.Add(1)
				}
			})
			if _, err := Submit(ctx, c, "h1", fmt.Sprint("o", i), aPayment); err != nil {
				t.Error(err)
			}
		})
	}
	if sending.Wait(); unanswered.Load() > 0 {
		t.Errorf("%d attempts waited in vain for the others", unanswered.Load())
	}
}

func TestThePlacesForPollsStayWithinTheirBounds(t *testing.T) {
	p := newPolls()
	for _, step := range []struct{ change, want int }{{+1, maxPolls}, {0, maxPolls}, {-1, minPolls}} {
		for range 2 * maxPolls {
			p.places <- struct{}{}
			p.leave(step.change)
		}
		if open := cap(p.places) - len(p.places); open != step.want {
			t.Errorf("after many changes of %d, %d places are open", step.change, open)
		}
	}
}
