package pharmacychaos

import (
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/chaos"
	"larchfield.example/unidose/internal/lab/history"
)

func TestAnOverloadMayTurnOrdersAwayButStrandNone(t *testing.T) {
	attempt := func(id string, status int, took time.Duration) history.Attempt {
		return history.Attempt{Op: "order", Request: history.Request{Hospital: "h1", OrderID: id}, HTTP: status, EndUS: took.Microseconds()}
	}
	answers := func(statuses ...int) (attempts []history.Attempt) {
		for _, status := range statuses {
			attempts = append(attempts, attempt("o", status, time.Minute))
		}
		return attempts
	}
	for name, c := range map[string]struct {
		attempts         []history.Attempt
		exported, called bool
		rate             float64
		complaint        string
	}{
		"it ended":                    {attempts: answers(429, 0, 202, 200), exported: true, called: true},
		"it failed":                   {attempts: answers(424), exported: true},
		"it was refused":              {attempts: answers(0, 503, 429)},
		"the load had no room for it": {attempts: []history.Attempt{attempt("o", 0, 0)}},
		"it was left pending":         {attempts: answers(202, 429), complaint: "1 orders were admitted"},
		"only the cell knows of it":   {attempts: answers(429), exported: true, complaint: "1 orders were admitted"},
		"only a system knows of it":   {attempts: answers(429), called: true, complaint: "1 orders were admitted"},
		"nobody sent it":              {exported: true, complaint: "1 orders were admitted"},
		"it ended late":               {attempts: []history.Attempt{attempt("o", 200, chaos.Patience+time.Second)}, exported: true, complaint: "1 orders were admitted"},
		"it never had an answer":      {attempts: answers(0, 0), complaint: "neither admitted nor refused"},
		"the calm was wasted":         {attempts: answers(200), exported: true, rate: 1.2, complaint: "between faults 1 orders a second"},
	} {
		t.Run(name, func(t *testing.T) {
			evidence := audit.Evidence{
				Attempts: append(c.attempts, attempt("calm", 200, time.Millisecond)),
				Actions:  map[string][]history.Action{"cabinet": {{Call: "voided", Void: true}}},
			}
			admitted := []orderName{{"h1", "calm"}}
			if c.exported {
				admitted = append(admitted, orderName{"h1", "o"})
			}
			if c.called {
				evidence.Actions["formulary"] = []history.Action{{Request: []byte(`{"hospital":"h1","order_id":"o"}`)}}
			}
			report, err := judgeOverload(evidence, admitted, []chaos.Span{{From: time.Unix(0, 0), To: time.Unix(1, 0)}}, max(c.rate, 1))
			if err != nil {
				t.Fatal(err)
			}
			if err := report.check(); (err == nil) != (c.complaint == "") || err != nil && !strings.Contains(err.Error(), c.complaint) {
				t.Errorf("got %v, want %q", err, c.complaint)
			}
		})
	}
}
