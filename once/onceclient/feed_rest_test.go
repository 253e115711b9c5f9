package onceclient

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// refusing returns a client whose stream is open, and a switch that has every line refused.
func refusing(t *testing.T, retryAfter int) (*Client, *atomic.Bool) {
	var full, open atomic.Bool
	replica := newFakeReplica(t, succeed)
	replica.stream.Store(new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", linesType)
		w.(http.Flusher).Flush()
		for line, lines := 1, bufio.NewScanner(r.Body); lines.Scan(); line++ {
			if open.Store(true); full.Load() {
				fmt.Fprintf(w, `{"line":%d,"status":429,"retry_after":%d,"body":{}}`+"\n", line, retryAfter)
			} else {
				fmt.Fprintf(w, `{"line":%d,"status":200,"body":{"state":"done"}}`+"\n", line)
			}
			w.(http.Flusher).Flush()
		}
	})))
	c := connect(t, []*fakeReplica{replica})
	for !open.Load() {
		complete(t, c)
	}
	full.Store(true)
	return c, &full
}

func TestAFeedsRefusedTasksNeedNoGoroutinesAndEachEndsOnce(t *testing.T) {
	const tasks = 2 * maxExtras
	for _, test := range []struct {
		retryAfter int
		why        error
	}{{0, nil}, {0, context.Canceled}, {0, ErrClosed}, {3600, context.Canceled}, {3600, ErrClosed}} {
		t.Run(fmt.Sprint(test.retryAfter, " ", test.why), func(t *testing.T) {
			c, full := refusing(t, test.retryAfter)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var ends [tasks]int
			var refused [tasks]bool
			var refusals atomic.Int64
			feed := NewFeed(ctx, c, Receiver[int]{
				Attempted: func(i int, a Attempt) bool {
					if a.HTTP == http.StatusTooManyRequests && !refused[i] {
						refused[i] = true
						refusals.Add(1)
					}
					return true
				},
				Ended: func(i int, o Outcome) {
					if ends[i]++; !errors.Is(o.Err, test.why) || o.State.Final() != (test.why == nil) {
						t.Errorf("task %d ended with %+v", i, o)
					}
				},
			})
			before := runtime.NumGoroutine()
			for i := range tasks {
				feed.Add(Submission[int]{Tenant: "h1", ID: fmt.Sprint("o", i), Request: []byte(`{}`), Tag: i})
			}
			for feed.Flush(); refusals.Load() < tasks; {
				time.Sleep(time.Millisecond)
			}
			if more := runtime.NumGoroutine() - before; more > tasks/50 {
				t.Errorf("%d refused tasks took %d goroutines", tasks, more)
			}
			switch test.why {
			case nil:
				full.Store(false)
			case ErrClosed:
				c.Close()
			default:
				cancel()
			}
			feed.Wait()
			for i, count := range ends {
				if count != 1 {
					t.Fatalf("task %d ended %d times", i, count)
				}
			}
		})
	}
}

func TestAFeedsRefusedTaskEndsAtItsDeadlineAndLeavesTheQueue(t *testing.T) {
	for _, retryAfter := range []int{0, 3600} {
		c, _ := refusing(t, retryAfter)
		b := &c.home("h1", 0).budget
		b.queue.busy = true // The queue stands still.
		feed := newTestFeed(t.Context(), c)
		f := add(feed, "o1", time.Now().Add(200*time.Millisecond))
		feed.Wait()
		if len(f.outcomes) != 1 || !errors.Is(f.outcomes[0].Err, context.DeadlineExceeded) || len(f.attempts) != 1 {
			t.Errorf("it ended with %+v after %+v", f.outcomes, f.attempts)
		}
		if b.queue.next(nil) != nil {
			t.Error("it still waits for a turn")
		}
	}
}
