package onceclient

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func refuseForAnHour(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Retry-After", "3600")
	w.WriteHeader(http.StatusTooManyRequests)
}

func TestOneReplicasRefusalIsPutToAnotherAtOnce(t *testing.T) {
	full := newFakeReplica(t, refuseForAnHour)
	c := connect(t, []*fakeReplica{full, newFakeReplica(t, succeed)})
	for range 10 {
		complete(t, c)
	}
	if full.requests.Load() == 0 {
		t.Error("no task met the refusal")
	}
}

func TestAFullCellGetsOnlyAsManyAppealsAsItsAnswersHaveEarned(t *testing.T) {
	var full atomic.Bool
	var refusals atomic.Int64
	handle := func(w http.ResponseWriter, r *http.Request) {
		if !full.Load() {
			succeed(w, r)
			return
		}
		refusals.Add(1)
		refuseForAnHour(w, r)
	}
	c := connect(t, []*fakeReplica{newFakeReplica(t, handle), newFakeReplica(t, handle), newFakeReplica(t, handle)})
	wantAppeals := func(tasks, want int) {
		t.Helper()
		full.Store(true)
		defer full.Store(false)
		task, _ := c.newRequest(http.MethodPut, c.taskPath("h1", "o1"), aPayment)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range tasks {
			_, _, _ = c.round(ctx, request{message: task, repeatable: true}, 0)
		}
		if got := int(refusals.Swap(0)) - tasks; got != want {
			t.Errorf("%d refused tasks made %d appeals, want %d", tasks, got, want)
		}
	}
	wantAppeals(1, 1)
	wantAppeals(maxExtras+100, maxExtras-1)
	for range 3 * answersPerExtra {
		complete(t, c)
	}
	wantAppeals(100, 3)
}

func TestABacklogIsResentAsFastAsItGetsThroughAndHoldsUpNoOtherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, giveUp := context.WithCancel(t.Context())
		var b budget
		var resent atomic.Int64
		for range 3 * maxExtras {
			go func() {
				if b.wait(ctx, t.Context(), line{tenant: "loud"}, newTicket()) == nil {
					resent.Add(1)
				}
			}()
		}
		time.Sleep(time.Second - trickleGap/2)
		if got, want := resent.Swap(0), maxExtras+int64(time.Second/trickleGap)-1; got != want {
			t.Errorf("while none got through, %d were resent, want %d", got, want)
		}
		b.earn(500 * answersPerExtra)
		time.Sleep(trickleGap)
		if got := resent.Load(); got != 500+1 {
			t.Errorf("%d were resent once 500 had been earned", got)
		}
		began := time.Now()
		if err := b.wait(ctx, t.Context(), line{tenant: "quiet"}, newTicket()); err != nil || time.Since(began) > 2*trickleGap {
			t.Errorf("another tenant waited %v: %v", time.Since(began), err)
		}
		began = time.Now()
		if err := b.wait(ctx, t.Context(), line{tenant: "loud", admitted: true}, newTicket()); err != nil || time.Since(began) > 2*trickleGap {
			t.Errorf("the same tenant's admitted task waited %v: %v", time.Since(began), err)
		}
		giveUp()
		time.Sleep(trickleGap)
	})
}

func TestAFullLanesResendsTakeNothingFromTheBudgetOfOtherLanes(t *testing.T) {
	refuse := func(cause string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Retry-After", "0")
			answer(http.StatusTooManyRequests, `{"cause":"`+cause+`"}`)(w, r)
		}
	}
	full := refuse("lane_full")
	c := connect(t, []*fakeReplica{newFakeReplica(t, inTurn(full, full, refuse("overload"), full, full, answer(422, "")))})
	b, debts := &c.directory.Load().cells[0].budget, []int{}
	_, _ = submit(WithObserver(t.Context(), func(Attempt) {
		b.mu.Lock()
		defer b.mu.Unlock()
		debts = append(debts, b.debt)
	}), c)
	// Only the resend after the overload is paid for, and it is refunded once it has met the full lane.
	if want := []int{0, 0, 0, answersPerExtra, 0, 0}; !slices.Equal(debts, want) {
		t.Errorf("at each answer the debt was %v, want %v", debts, want)
	}
}

func TestWhatWasSpentAtAPeakDoesNotHoldBackTheBacklogAfterIt(t *testing.T) {
	var b budget
	spendAll := func() (extras int) {
		for b.spend() {
			extras++
		}
		return extras
	}
	b.cover(40_000)
	if got := spendAll(); got < 40_000 {
		t.Fatalf("40,000 attempts were covered by %d extras", got)
	}
	for probe := range 1000 {
		b.cover(0)
		b.earn(2 * answersPerExtra)
		if got := spendAll(); got != 2 {
			t.Fatalf("%d probes after the peak, 2 extras were earned and %d allowed", probe+1, got)
		}
	}
}
