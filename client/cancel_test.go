package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

const stored = `{"state":%q,"by":"ward","why":"discontinued","at":"2030-01-02T03:04:05Z"}`

func TestCancelWaitsUntilItsCancellationIsSettled(t *testing.T) {
	var sent atomic.Int32
	c, _ := connect(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); r.Method != http.MethodPut || r.RequestURI != "/v1/hospitals/h1/orders/o1/cancellation" || string(body) != `{"why":"stop"}` {
			t.Errorf("it sent %s %s %s", r.Method, r.RequestURI, body)
		}
		state := "cancelled"
		if sent.Add(1) < 3 {
			state = "pending"
			w.WriteHeader(http.StatusAccepted)
		}
		fmt.Fprintf(w, stored, state)
	})
	if got, err := c.Cancel(t.Context(), "h1", "o1", "stop"); err != nil || got.By != "ward" || sent.Load() != 3 {
		t.Errorf("it returned %+v and %v, after %d requests", got, err, sent.Load())
	}
}

func TestCancelSaysWhyAnOrderMayNotBeStopped(t *testing.T) {
	if _, err := answering(t, http.StatusConflict, `{"detail":"too late"}`).Cancel(t.Context(), "h1", "o1", "stop"); !errors.Is(err, ErrTooLate) {
		t.Errorf("a 409 gave %v", err)
	}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var sent atomic.Int32
	c, _ := connect(t, func(w http.ResponseWriter, _ *http.Request) {
		if sent.Add(1) == 2 {
			giveUp()
		}
		w.WriteHeader(http.StatusAccepted)
		fmt.Fprintf(w, stored, "pending")
	})
	if _, err := c.Cancel(ctx, "h1", "o1", "stop"); !errors.Is(err, ErrUnsettled) || !errors.Is(err, context.Canceled) {
		t.Errorf("a wait that ended gave %v", err)
	}
}

func TestACancelThatEndsBeforeTheReplicasWaitStillHearsThatItIsStored(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	c, _ := connect(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Prefer") != "wait=0" {
			giveUp()
			<-r.Context().Done()
		}
		w.WriteHeader(http.StatusAccepted)
		fmt.Fprintf(w, stored, "pending")
	})
	if _, err := c.Cancel(ctx, "h1", "o1", "stop"); !errors.Is(err, ErrUnsettled) {
		t.Errorf("it gave %v", err)
	}
}

func TestCancelGivesASlowCellLongerOnceItHasRunOutOfTime(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var hasty atomic.Int32
	c, _ := connect(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Prefer") != "wait=0" {
			fmt.Fprintf(w, stored, "cancelled")
			return
		}
		if hasty.Add(1) > 1 {
			giveUp()
		}
		time.Sleep(time.Second / 2) // This is the slow disk.
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	if _, err := c.Cancel(ctx, "h1", "o1", "stop"); err != nil {
		t.Error(err)
	}
}
