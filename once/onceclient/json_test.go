package onceclient

import (
	"errors"
	"io"
	"math/big"
	"net/http"
	"testing"
	"time"
)

type Terms struct {
	Discount int64 `json:"discount,omitempty"`
	DryRun   bool  `json:"dry_run,omitempty"`
}

type purchase struct {
	Tip int64 `json:"tip"`
	*Terms
	Payer string        `json:"payer"`
	Hold  time.Duration `json:"hold"`
	Due   time.Time     `json:"due,omitzero"`
	Limit *int          `json:"limit,string"`
	Total big.Int       `json:"total"`
}

func TestARequestIsWrittenAsTheCellReadsIt(t *testing.T) {
	sent := make(chan string, 1)
	c := connect(t, []*fakeReplica{newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		sent <- string(body)
		succeed(w, r)
	})})
	request := purchase{Terms: &Terms{DryRun: true}, Hold: time.Second, Total: *big.NewInt(5)}
	const want = `{"tip":0,"dry_run":true,"payer":"","hold":1000000000,"limit":null,"total":5}`
	for name, send := range map[string]func() error{
		"Submit": func() error { _, err := Submit(t.Context(), c, "h1", "o1", request); return err },
		"Do":     func() error { return c.Do(t.Context(), http.MethodPost, "/v1/quotes", request, nil) },
	} {
		if err := send(); err != nil {
			t.Fatal(err)
		}
		if got := <-sent; got != want {
			t.Errorf("%s sent %s", name, got)
		}
	}
}

func TestARequestThatJSONWouldChangeIsNotSent(t *testing.T) {
	replica := newFakeReplica(t, succeed)
	c := connect(t, []*fakeReplica{replica})
	for _, request := range []any{purchase{Payer: "Ren\xe9"}, map[string]big.Int{"total": *big.NewInt(5)}} {
		_, err := Submit(t.Context(), c, "h1", "o1", request)
		if problem, refused := errors.AsType[*Problem](err); !refused || problem.Status != http.StatusBadRequest || replica.requests.Load() > 0 {
			t.Errorf("a %T got %v", request, err)
		}
	}
}

func TestOnlyAnOverrideHasItsMembersReadAsThoseOfOne(t *testing.T) {
	type note struct {
		Override any `json:"override"`
	}
	for members, first := range map[string]string{
		`"task_id":"o1","override":true`:                                    "",
		`"task_id":"o1","Override":"yes","overrides":[1]`:                   "",
		`"task_id":"o1","overrides":"o0","override":{"waives":["limit"]}`:   "",
		`"task_id":"o1~o","overrides":"o1","override":{"waives":["limit"]}`: "o1",
	} {
		c := connect(t, []*fakeReplica{newFakeReplica(t, answer(200, `{"state":"done",`+members+`}`))})
		task, err := Get[note](t.Context(), c, "h1", "o1")
		if err != nil || task.State != "done" || task.Request.Override == nil {
			t.Errorf("%s gave %+v, %v", members, task, err)
		}
		if task.Overrides != first || (task.Override != nil) != (first != "") {
			t.Errorf("%s overrides %q, with %+v", members, task.Overrides, task.Override)
		}
	}
}
