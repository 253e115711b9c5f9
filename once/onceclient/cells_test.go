package onceclient

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A fakeDeployment has the cells a and b, of one replica each. Tenant h1 is in a until it has moved, and h2 is in b.
type fakeDeployment struct {
	a, b  *fakeReplica
	moved atomic.Bool
}

func newFakeDeployment(t *testing.T, inA, inB http.HandlerFunc) *fakeDeployment {
	d := &fakeDeployment{}
	serve := func(cell string, own http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			home := map[bool]string{false: "a", true: "b"}[d.moved.Load()]
			switch {
			case r.URL.Path == "/v1/placement":
				fmt.Fprintf(w, `{"cells":{"a":[%q],"b":[%q]},"tenants":{"h1":%q,"h2":"b"}}`, d.a.URL, d.b.URL, home)
			case cell == "b" && home == "a" && strings.Contains(r.URL.Path, "/h1/"):
				http.Redirect(w, r, d.a.URL+r.URL.Path, http.StatusTemporaryRedirect)
			default:
				own(w, r)
			}
		}
	}
	d.a, d.b = newFakeReplica(t, serve("a", inA)), newFakeReplica(t, serve("b", inB))
	return d
}

func TestATenantIsFoundThatLeftACellWhichThenStoppedServing(t *testing.T) {
	for name, fail := range map[string]func(*fakeDeployment){
		"it is down":         func(d *fakeDeployment) { d.a.CloseClientConnections(); d.a.Close() },
		"it has no majority": func(*fakeDeployment) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newFakeDeployment(t, inTurn(succeed, answer(503, "")), succeed)
			c := connect(t, []*fakeReplica{d.b}, []*fakeReplica{d.a})
			wantStatuses(t, complete(t, c), 307, 200)
			d.moved.Store(true)
			fail(d)
			complete(t, c)
		})
	}
}

func TestADeadCellsDeferredTasksHoldUpNoOtherCells(t *testing.T) {
	const stranded = 2 * minPolls
	deferTask := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Retry-After", "1")
		answer(http.StatusAccepted, `{"state":"pending"}`)(w, r)
	}
	var seen sync.Map
	var refused atomic.Int64
	jammed := make(chan struct{})
	d := newFakeDeployment(t, func(w http.ResponseWriter, r *http.Request) {
		if _, again := seen.LoadOrStore(r.URL.Path, true); !again {
			deferTask(w, r)
			return
		}
		if w.WriteHeader(http.StatusServiceUnavailable); refused.Add(1) == stranded {
			close(jammed)
		}
	}, inTurn(deferTask, succeed))
	c := connect(t, []*fakeReplica{d.a}, []*fakeReplica{d.b})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.LearnPlacement(ctx); err != nil {
		t.Fatal(err)
	}
	for i := range stranded {
		go Submit(ctx, c, "h1", fmt.Sprint(i), aPayment)
	}
	<-jammed
	if task, err := Submit(ctx, c, "h2", "o1", aPayment); err != nil || task.State != "done" {
		t.Errorf("got %q, %v", task.State, err)
	}
}
