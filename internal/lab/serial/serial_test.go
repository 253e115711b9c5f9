package serial

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/once"
)

type (
	deposit struct {
		Cents int `json:"cents"`
	}
	balance struct {
		Balance int `json:"balance"`
	}
)

var (
	post  = once.NewCall[deposit, balance]("bank")
	total = once.NewState[int]("total")

	bank = &once.App[deposit]{
		Name: "bank", Calls: []once.AnyCall{post},
		Standins: []once.Standin{once.NewStandin("bank", func() func(deposit) balance {
			var b balance
			return func(d deposit) balance { b.Balance += d.Cents; return b }
		})},
		Plan: func(p *once.Plan, _ deposit) { total.Claim(p, "all") },
		Run: func(t *once.Task, d deposit) error {
			before, _ := total.Get(t, "all")
			total.Set(t, "all", before+d.Cents)
			t.Note("before", before)
			_, err := post.Do(t, d)
			return err
		},
	}
)

// The attempts of soundRun.
const first, second, resend, read = 0, 1, 2, 3

// soundRun has deposits of 1 and then 2 cents, and then a resend and a read of the first.
// Its records are as a door shows them.
func soundRun(t *testing.T) Evidence {
	e := Evidence{App: bank.Definition(), Settled: true, Window: time.Hour, Retention: 2 * time.Hour, Actions: map[string][]outside.Action{}}
	e.Stored = func(string, engine.Claim) ([]byte, error) { return []byte("3"), nil }
	for i, cents := range []int{1, 2, 1, 1} {
		id, before := fmt.Sprint("d", cents), cents-1
		request, reply := fmt.Appendf(nil, `{"cents":%d}`, cents), fmt.Appendf(nil, `{"ref":"r%d","balance":%d}`, cents, before+cents)
		record, err := ParseRecord(e.App, fmt.Appendf(nil, `{"tenant":"t","task_id":%q,"cents":%d,"cell":"a","position":%[2]d,
			"admitted_at":"2027-01-04T08:00:00Z","state":"done","before":%d,"replies":{"bank":%s}}`, id, cents, before, reply))
		if err != nil {
			t.Fatal(err)
		}
		e.Attempts = append(e.Attempts, Attempt{"t", id, request, int64(10 * i), int64(10*i + 5), http.StatusOK, record})
		if i <= second {
			e.Actions["bank"] = append(e.Actions["bank"], outside.Action{Call: fmt.Sprintf("a:%d:t:%s:bank:1", cents, id), Request: request, Reply: reply})
		}
	}
	e.Attempts[read].Request = nil
	return e
}

func TestASoundRunKeepsThePromises(t *testing.T) {
	e := soundRun(t)
	e.Actions["bank"] = append(e.Actions["bank"], outside.Action{Call: "a:1:t:d1:bank:0", Void: true})
	if report := Check(e); report.Err() != nil || report.Compared != 2 || report.Calls != 2 {
		t.Fatalf("%+v", report)
	}
}

func TestEachBrokenPromiseIsNamed(t *testing.T) {
	for says, spoil := range map[string]func(e *Evidence, log []outside.Action){
		"t/d2 had its call bank performed 2 times": func(e *Evidence, log []outside.Action) {
			e.Actions["bank"] = append(log, outside.Action{Call: "a:2:t:d2:bank:2", Request: log[1].Request, Reply: log[1].Reply})
		},
		"which was never performed": func(e *Evidence, log []outside.Action) { e.Actions["bank"] = log[:1] },
		"t/d2 ended as done without its call bank": func(e *Evidence, log []outside.Action) {
			e.Actions["bank"], e.Attempts[second].Record.Replies = log[:1], nil
		},
		"was acknowledged without the reply": func(e *Evidence, _ []outside.Action) { e.Attempts[second].Record.Replies = nil },
		"but the system logged":              func(_ *Evidence, log []outside.Action) { log[1].Reply = []byte(`{"ref":"other","balance":3}`) },
		"ended as failed, and yet its call":  func(e *Evidence, _ []outside.Action) { e.Attempts[second].Record.State = engine.Failed },
		"which was rolled back":              func(_ *Evidence, log []outside.Action) { log[1].Call = "a:7:t:d2:bank:1" },
		"no client submitted it":             func(_ *Evidence, log []outside.Action) { log[1].Call = "a:2:t:d9:bank:1" },
		"and has no record":                  func(e *Evidence, _ []outside.Action) { e.Attempts[second].Record = nil },
		"t/d2 never ended":                   func(e *Evidence, _ []outside.Action) { e.Attempts[second].Record.State = "in_doubt" },
		"met a fault in the rules":           func(e *Evidence, _ []outside.Action) { e.Attempts[second].Record.Fault = "the rules panicked" },

		"changed its outcome":         func(e *Evidence, _ []outside.Action) { e.Attempts[read].Record.State = engine.Rejected },
		"changed its replies":         func(e *Evidence, _ []outside.Action) { e.Attempts[read].Record.Replies = nil },
		"changed its notes":           func(e *Evidence, _ []outside.Action) { e.Attempts[read].Record.Notes["before"] = []byte("9") },
		"was admitted twice":          func(e *Evidence, _ []outside.Action) { e.Attempts[resend].Record.Position = 3 },
		"was pending after a client":  func(e *Evidence, _ []outside.Action) { e.Attempts[read].Record.State = "pending" },
		"to a different request":      func(e *Evidence, _ []outside.Action) { e.Attempts[resend].Request = []byte(`{"cents":9}`) },
		"a read did not find it":      func(e *Evidence, _ []outside.Action) { e.Attempts[read].HTTP, e.Attempts[read].Record = 404, nil },
		"a resend was refused":        func(e *Evidence, _ []outside.Action) { e.Attempts[resend].HTTP, e.Attempts[resend].Record = 422, nil },
		"shares position 1 of cell a": func(e *Evidence, _ []outside.Action) { e.Attempts[second].Record.Position = 1 },
		"t/d1 comes before t/d2":      func(e *Evidence, _ []outside.Action) { e.Attempts[second].StartUS, e.Attempts[second].EndUS = -9, -1 },

		`but sends {"cents":2} in the serial run`: func(_ *Evidence, log []outside.Action) { log[1].Request = []byte(`{"cents":4}`) },
		`but gets {"balance":3} in the serial run`: func(e *Evidence, log []outside.Action) {
			log[1].Reply = []byte(`{"balance":2}`)
			e.Attempts[second].Record.Replies["bank"] = log[1].Reply
		},
		"but as done in the serial run":      func(e *Evidence, _ []outside.Action) { e.Attempts[second].Record.State = engine.Rejected },
		`but {"before":1} in the serial run`: func(e *Evidence, _ []outside.Action) { e.Attempts[second].Record.Notes["before"] = []byte("0") },
		`the key "all" of total holds "1", but "3"`: func(e *Evidence, _ []outside.Action) {
			e.Stored = func(string, engine.Claim) ([]byte, error) { return []byte("1"), nil }
		},
	} {
		e := soundRun(t)
		spoil(&e, e.Actions["bank"])
		if found := strings.Join(Check(e).Violations, "\n"); !strings.Contains(found, says) {
			t.Errorf("the report does not say %q:\n%s", says, found)
		}
	}
}

func TestAnOverrideWaivesOnlyWhatItsFirstWasRejectedFor(t *testing.T) {
	definition := *bank.Definition()
	definition.Overridable = []string{"closed", "frozen"}
	s := &serialRun{checker: &checker{Evidence: Evidence{App: &definition}, byName: map[name]*task{}}}
	override := s.task("t", "d1"+engine.OverrideSuffix)
	override.final = &Record{}
	for _, c := range []struct {
		reason string
		waives []string
		sound  bool
	}{{"closed", []string{"closed"}, true}, {"closed", []string{"closed", "frozen"}, false}, {"other", []string{"other"}, false}} {
		s.task("t", "d1").final, override.final.Override.Waives = &Record{State: engine.Rejected, Reason: c.reason}, c.waives
		if err := s.checkWaivers(override); (err == nil) != c.sound {
			t.Errorf("waiving %q after %s: %v", c.waives, c.reason, err)
		}
	}
}

// Here the bank keeps only the last deposit, and shows it from the third call on.
func TestCallsThatWereSwappedAreCaughtEvenIfNoReplyShowedIt(t *testing.T) {
	e := soundRun(t)
	e.Model = func(string) outside.Model {
		replies, last := []string{`{"balance":1}`, `{"balance":3}`}, ""
		return func(request []byte) (outside.Request, error) {
			return outside.Request{Perform: func() []byte {
				reply := last
				if last = string(request); len(replies) > 0 {
					reply, replies = replies[0], replies[1:]
				}
				return []byte(reply)
			}}, nil
		}
	}
	if err := Check(e).Err(); err != nil {
		t.Fatal(err)
	}
	slices.Reverse(e.Actions["bank"])
	if err := Check(e).Err(); err == nil || !strings.Contains(err.Error(), "ends in another state") {
		t.Fatalf("the report is %v", err)
	}
}

func TestARunThatWasCutShortIsJudgedUpToItsFirstUnknownTask(t *testing.T) {
	e := soundRun(t)
	e.Settled, e.Attempts = false, e.Attempts[:resend]
	e.Attempts[first].HTTP, e.Attempts[first].Record = 0, nil
	if report := Check(e); report.Err() != nil || report.Compared != 0 || report.Unjudged != 1 {
		t.Fatalf("%+v", report)
	}
}
