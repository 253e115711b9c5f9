package onceclient

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReplicaThatHasJustRefusedIsNotHungUpOnForItsFirstSilence(t *testing.T) {
	const silence = 140 * time.Millisecond
	var refused atomic.Bool
	var taken atomic.Int64
	var replica *fakeReplica
	replica = newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		if !refused.Load() {
			w.Header().Set("Retry-After", "0")
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		if taken.Add(1) == 1 {
			replica.frozen.Lock()
			time.AfterFunc(4*silence, replica.frozen.Unlock)
		}
		succeed(w, r)
	})
	c := connectWith(t, silence, []*fakeReplica{replica})
	_, err := submit(WithObserver(t.Context(), func(a Attempt) { refused.CompareAndSwap(false, a.HTTP != 0) }), c)
	if err != nil || taken.Load() != 1 {
		t.Errorf("after its refusal the replica got the task %d times: %v", taken.Load(), err)
	}
}

func TestOnlyARecentOverloadEarnsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCell()
		want := func(times int, when string) {
			if got := c.patience(); got != times*ticksToSilence {
				t.Errorf("%s it bears %d ticks", when, got)
			}
		}
		c.noteOverload(Attempt{End: time.Now(), HTTP: 503})
		c.noteOverload(Attempt{End: time.Now(), HTTP: 429, Body: []byte(`{"cause":"lane_full"}`)})
		want(1, "after an outage and a full lane")
		c.noteOverload(Attempt{End: time.Now(), HTTP: 429, Body: []byte(`{"cause":"deferred_full"}`)})
		want(1, "while a system is away")
		c.noteOverload(Attempt{End: time.Now(), HTTP: 429, Body: []byte(`{"cause":"overload"}`)})
		want(overloadPatience, "in an overload")
		time.Sleep(overloadMemory)
		want(1, "long after it")
	})
}
