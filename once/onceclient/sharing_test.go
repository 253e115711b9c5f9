package onceclient

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestGoroutinesThatShareAFeedEachWaitForTheirOwnTasks(t *testing.T) {
	c := connect(t, []*fakeReplica{newFakeReplica(t, succeed)})
	feed := NewFeed(t.Context(), c, Receiver[*atomic.Bool]{Ended: func(ended *atomic.Bool, _ Outcome) { ended.Store(true) }})
	var senders sync.WaitGroup
	for range 4 {
		senders.Go(func() {
			for range 200 {
				ended := new(atomic.Bool)
				feed.Add(Submission[*atomic.Bool]{Tenant: "h1", ID: "o1", Request: []byte("{}"), Tag: ended})
				if feed.Wait(); !ended.Load() {
					t.Error("Wait returned before its task had ended")
				}
			}
		})
	}
	senders.Wait()
}

func TestWaitReturnsThoughLaterTasksKeepTheFeedBusy(t *testing.T) {
	c := connect(t, []*fakeReplica{newFakeReplica(t, succeed)})
	task := Submission[int]{Tenant: "h1", ID: "o1", Request: []byte("{}")}
	var feed *Feed[int]
	feed = NewFeed(t.Context(), c, Receiver[int]{Ended: func(_ int, outcome Outcome) {
		if outcome.Err == nil {
			feed.Add(task)
		}
	}})
	feed.Add(task)
	returned := make(chan struct{})
	go func() {
		feed.Wait()
		close(returned)
	}()
	select {
	case <-returned:
	case <-time.After(time.Minute):
		t.Error("Wait has not returned")
	}
}
