package onceclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestRequestsFollowTheContract(t *testing.T) {
	seen := make(chan string, 1)
	replica := newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		seen <- strings.TrimSpace(fmt.Sprintln(r.Method, r.RequestURI, r.Header.Get("Authorization"), r.Header.Get("Content-Type"), string(body)))
		fmt.Fprint(w, `{"state":"done","role":"leader","cents":2}`)
	})
	c := connect(t, []*fakeReplica{replica})
	want := func(decoded bool, err error, request string) {
		t.Helper()
		if got := <-seen; got != request || !decoded || err != nil {
			t.Errorf("decoded %v, error %v\n sent %s\nwant %s", decoded, err, got, request)
		}
	}
	task, err := submit(t.Context(), c)
	want(task.State == "done" && task.Request == aPayment, err, `PUT /v1/tenants/h1/tasks/o1 Bearer secret application/json {"cents":2}`)
	task, err = Get[payment](t.Context(), c, "h1", "a/b")
	want(task.State == "done" && task.Request == aPayment, err, "GET /v1/tenants/h1/tasks/a%2Fb Bearer secret")
	status, err := c.Status(t.Context(), replica.URL)
	want(status.Role == "leader", err, "GET /v1/status Bearer secret")
}

func TestTasksAreSpreadOverTheReplicas(t *testing.T) {
	cell := []*fakeReplica{newFakeReplica(t, succeed), newFakeReplica(t, succeed), newFakeReplica(t, succeed)}
	c := connect(t, cell)
	for range 30 {
		complete(t, c)
	}
	for _, replica := range cell {
		if got := replica.requests.Load(); got != 10 {
			t.Errorf("a replica got %d of 30 tasks", got)
		}
	}
}

func TestATaskIsResentUntilItIsFinal(t *testing.T) {
	crash := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	replica := newFakeReplica(t, inTurn(crash, answer(503, ""), answer(202, `{"state":"in_doubt"}`), succeed))
	wantStatuses(t, complete(t, connect(t, []*fakeReplica{replica})), 0, 503, 202, 200)
}

func TestAFailedTaskIsFinalAndABadOneIsAProblem(t *testing.T) {
	c := connect(t, []*fakeReplica{newFakeReplica(t, inTurn(
		answer(424, `{"task":{"state":"failed","reason":"deadline"}}`), answer(422, `{"detail":"id taken"}`), succeed))})
	if record, err := submit(t.Context(), c); err != nil || record.State != Failed || record.Reason != "deadline" {
		t.Errorf("got %+v, %v", record, err)
	}
	_, err := submit(t.Context(), c)
	if problem, ok := errors.AsType[*Problem](err); !ok || problem.Status != 422 || problem.Detail != "id taken" {
		t.Errorf("got %v", err)
	}
}

// A deferred task can outlast its sender's token. A Problem would say that it was never admitted.
func TestATaskThatIsPendingWhenItsTokenEndsIsNoProblem(t *testing.T) {
	c := connect(t, []*fakeReplica{newFakeReplica(t, inTurn(answer(202, `{"state":"pending"}`), answer(401, "")))})
	_, err := submit(t.Context(), c)
	if _, isProblem := errors.AsType[*Problem](err); err == nil || isProblem {
		t.Errorf("got %T: %v", err, err)
	}
}

func TestADenialIsAProblemOnlyIfNoEarlierAttemptCanHaveBeenAdmitted(t *testing.T) {
	crash := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	for _, status := range []int{401, 403} {
		for name, first := range map[string]http.HandlerFunc{
			"nothing": answer(status, ""), "no answer": crash, "a 503": answer(503, ""), "a 429": answer(429, ""),
		} {
			_, err := submit(t.Context(), connect(t, []*fakeReplica{newFakeReplica(t, inTurn(first, answer(status, "")))}))
			if _, isProblem := errors.AsType[*Problem](err); err == nil || isProblem != (name == "nothing") {
				t.Errorf("a %d after %s gave %T: %v", status, name, err, err)
			}
		}
	}
}

// An attempt that is held up on its way may arrive once the task is no longer too early.
func TestTooEarlyIsAProblemOnlyIfNoEarlierAttemptCanStillBeAdmitted(t *testing.T) {
	crash := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	early, taken := answer(422, `{"cause":"too_early"}`), answer(422, `{"detail":"id taken"}`)
	for name, c := range map[string]struct {
		first, then http.HandlerFunc
		isProblem   bool
	}{
		"too early at once":         {early, early, true},
		"too early after no answer": {crash, early, false},
		"too early after a 503":     {answer(503, ""), early, false},
		"taken after no answer":     {crash, taken, true},
	} {
		_, err := submit(t.Context(), connect(t, []*fakeReplica{newFakeReplica(t, inTurn(c.first, c.then))}))
		if _, isProblem := errors.AsType[*Problem](err); err == nil || isProblem != c.isProblem {
			t.Errorf("%s gave %T: %v", name, err, err)
		}
	}
}

func TestARefusalThatMayEndIsAProblemOnlyIfNoAttemptIsStillOnItsWay(t *testing.T) {
	crash := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	for name, refuse := range map[string]http.HandlerFunc{
		"no instance yet":        answer(422, `{"cause":"unserved"}`),
		"outside the window":     answer(422, `{"cause":"too_old"}`),
		"no such task yet":       answer(404, ""),
		"not rejected yet":       answer(409, ""),
		"cut short on its way":   answer(400, ""),
		"too long for one proxy": answer(413, ""),
	} {
		for isProblem, first := range map[bool]http.HandlerFunc{true: refuse, false: crash} {
			_, err := connect(t, []*fakeReplica{newFakeReplica(t, inTurn(first, refuse))}).Override(t.Context(), "h1", "o1", "why")
			if _, got := errors.AsType[*Problem](err); err == nil || got != isProblem {
				t.Errorf("%s gave %T: %v", name, err, err)
			}
		}
	}
}

func TestATokenIsTakenAsAFileHoldsItOrElseRefusedAtOnce(t *testing.T) {
	for token, good := range map[string]bool{"secret\n": true, " secret\r\n": true, "secret\nanother\n": false, "s\x00e\x00": false} {
		c, err := New(Options{Cells: [][]string{{newFakeReplica(t, succeed).URL}}, Token: token})
		if (err == nil) != good {
			t.Errorf("%q met the error %v", token, err)
		}
		if err != nil {
			continue
		}
		if c.Close(); c.authorization != "Bearer secret" {
			t.Errorf("%q would be sent as %q", token, c.authorization)
		}
	}
}

func TestRetryAfterIsHonouredOnlyForOverload(t *testing.T) {
	refuse := func(status int, seconds string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", seconds)
			w.WriteHeader(status)
		}
	}
	handle := inTurn(refuse(503, "3600"), refuse(429, "2"), refuse(429, "2"), succeed)
	attempts := complete(t, connect(t, []*fakeReplica{newFakeReplica(t, handle), newFakeReplica(t, handle), newFakeReplica(t, handle)}))
	wantStatuses(t, attempts, 503, 429, 429, 200)
	if attempts[0].Replica == attempts[1].Replica {
		t.Error("a 503 was resent to the same replica")
	}
	if waited := attempts[3].Start.Sub(attempts[2].End); waited < 2*time.Second {
		t.Errorf("resent %v after a 429", waited)
	}
}

func TestATenantsCellIsRemembered(t *testing.T) {
	home := newFakeReplica(t, succeed)
	other := newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, home.URL+r.URL.Path, http.StatusTemporaryRedirect)
	})
	c := connect(t, []*fakeReplica{other}, []*fakeReplica{home})
	wantStatuses(t, complete(t, c), 307, 200)
	wantStatuses(t, complete(t, c), 200)

	if _, err := submit(t.Context(), connect(t, []*fakeReplica{other})); err == nil || home.requests.Load() != 2 {
		t.Errorf("the token went to an unlisted host: %v", err)
	}
}

func TestADeadCellDoesNotHideTheOthers(t *testing.T) {
	dead := newFakeReplica(t, succeed)
	dead.Close()
	wantStatuses(t, complete(t, connect(t, []*fakeReplica{dead}, []*fakeReplica{newFakeReplica(t, succeed)})), 0, 200)
}

func TestASlowAnswerIsNotSilence(t *testing.T) {
	slow := newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(3 * time.Second)
		succeed(w, r)
	})
	wantStatuses(t, complete(t, connectWith(t, 1500*time.Millisecond, []*fakeReplica{slow})), 200)
}

func TestAFrozenReplicaIsLeftUntilItAnswersAgain(t *testing.T) {
	frozen, healthy := newFakeReplica(t, succeed), newFakeReplica(t, succeed)
	c := connectWith(t, time.Second, []*fakeReplica{frozen, healthy})
	func() {
		frozen.frozen.Lock()
		defer frozen.frozen.Unlock()
		attempts := append(complete(t, c), complete(t, c)...)
		if len(attempts) != 3 {
			t.Errorf("two tasks, one to each replica, took %d attempts", len(attempts))
		}
		for _, a := range attempts {
			if a.Err != nil && !errors.Is(a.Err, errSilent) {
				t.Errorf("the freeze was not noticed as silence: %v", a.Err)
			}
		}
		time.Sleep(2 * shunFor)
		for range 10 {
			wantStatuses(t, complete(t, c), 200)
		}
	}()
	for before, began := frozen.requests.Load(), time.Now(); frozen.requests.Load() == before; complete(t, c) {
		if time.Since(began) > time.Minute {
			t.Fatal("the thawed replica is still avoided")
		}
	}
}

func TestAPostIsNotRepeated(t *testing.T) {
	handle := inTurn(answer(503, ""), succeed)
	c := connect(t, []*fakeReplica{newFakeReplica(t, handle), newFakeReplica(t, handle)})
	if err := c.Do(t.Context(), http.MethodPost, "/v1/something", struct{}{}, nil); err == nil {
		t.Error("it was sent again")
	}
}

func TestResendingEndsWithTheContextOrTheClient(t *testing.T) {
	c := connect(t, []*fakeReplica{newFakeReplica(t, answer(503, ""))})
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := submit(WithObserver(ctx, func(Attempt) { cancel() }), c); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	c.Close()
	if _, err := submit(t.Context(), c); !errors.Is(err, ErrClosed) {
		t.Errorf("got %v", err)
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add(200, `{"state":"done","admitted_at":"2030-01-02T03:04:05Z","replies":{"card":{}}}`, "1")
	f.Add(424, `{"status":200,"task":{"state":"failed"}}`, "-1")
	f.Fuzz(func(t *testing.T, status int, body, retryAfter string) {
		a := Attempt{HTTP: status, Body: []byte(body), retryAfterSeconds: retryAfter}
		problem, isProblem := errors.AsType[*Problem](a.decode(&Record{}))
		if isProblem == (status/100 == 2) || (isProblem && problem.Status != status) || a.retryAfter() < minBackoff {
			t.Errorf("got %v, and a wait of %v", problem, a.retryAfter())
		}
	})
}

func TestDeferredTasksTakeTurnsToBeResent(t *testing.T) {
	const tasks = 5 * minPolls
	var back atomic.Bool
	replica := newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		if back.Load() {
			succeed(w, r)
			return
		}
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusAccepted)
		fmt.Fprint(w, `{"state":"pending","deferred":"owed"}`)
	})
	c, began := connect(t, []*fakeReplica{replica}), time.Now()
	var sending sync.WaitGroup
	for range tasks {
		sending.Go(func() {
			if task, err := submit(t.Context(), c); err != nil || !task.State.Final() {
				t.Errorf("the task is %s, with error %v", task.State, err)
			}
		})
	}
	time.Sleep(3 * pollGap)
	if sent, most := replica.requests.Load(), tasks+minPolls*int64(time.Since(began)/pollGap); sent > most {
		t.Errorf("%d requests were sent, and %d would do", sent, most)
	}
	back.Store(true)
	sending.Wait()
}
