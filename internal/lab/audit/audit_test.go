package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
)

func TestCorrectRunsPass(t *testing.T) {
	for name, extend := range map[string]func(r *run){
		"lanes":               func(*run) {},
		"total":               func(r *run) { r.Total = true },
		"stock unknown":       func(r *run) { r.Stock = 0 },
		"calls that commute":  func(r *run) { r.swapLines("billing", "first", "second"); r.swapLines("cabinet", "empty", "gratis") },
		"a voided attempt":    func(r *run) { r.repeatLine("cabinet", "first", nil); r.voidLine("cabinet", "another") },
		"a resend turned off": func(r *run) { r.again("order", "first", 503, nil) },
		"a taken id": func(r *run) {
			other := r.first("first").Request
			other.Quantity++
			r.attempt("order", other, 422, nil)
		},
		"a date in lower case": func(r *run) {
			sent := &r.first("first").Request
			sent.OrderedAt = strings.ToLower(sent.OrderedAt)
		},
		"a day passes": func(r *run) { r.wait(25 * time.Hour); r.place("next", "bob", "sedative", 8); r.read("bob") },
		"records expire": func(r *run) {
			r.wait(8 * 24 * time.Hour)
			r.again("get", "first", 404, nil)
			r.again("order", "first", 422, nil)
		},
		"a failure before the release": func(r *run) { r.tell("over", 424, object{"state": "failed", "reason": "blocked"}) },
		"a dose waits for billing": func(r *run) {
			r.tellReply("first", "billing", nil)
			r.tell("first", 202, object{"state": "in_doubt"})
			r.voidLine("billing", "first")
		},
		"an unanswered order may come second": func(r *run) {
			r.place("told", "dee", "sedative", 1)
			r.place("untold", "dee", "opioid", 1)
			r.tell("untold", 0, nil)
			r.first("untold").StartUS = r.first("told").StartUS
		},
		"an unanswered order may come first": func(r *run) { r.tell("first", 0, nil) },
		"a pharmacist settles a call": func(r *run) {
			r.tellReply("first", "cabinet", object{"ref": "manual:pat", "released": true})
			r.tellReply("opioid2", "register", object{"ref": "manual:pat"})
			r.voidLine("register", "opioid2")
		},
		"the hospital moves and comes back": func(r *run) {
			r.cell, r.position = "b", 0
			r.read("ann")
			r.place("moved", "ann", "plain", 1)
			r.again("get", "first", 200, nil)
			r.cell, r.position = "a", 100
			r.read("ann")
			r.place("back", "ann", "plain", 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := cleanRun()
			extend(r)
			if report := audit.Check(r.Evidence); !report.OK() {
				t.Fatal(report)
			}
		})
	}
}

func TestUnfinishedOrdersAreCounted(t *testing.T) {
	r := cleanRun()
	r.tell("first", 0, nil)
	r.tell("gratis", 202, object{"state": "in_doubt"})
	r.tell("unlisted", 202, object{"state": "pending", "reason": nil})
	r.tell("clash", 403, nil)
	r.voidLine("formulary", "clash")
	want := audit.Counts{Attempts: 12, Orders: 9, Dispensed: 3, Rejected: 2, Pending: 1, InDoubt: 1, Unanswered: 1, Refused: 1,
		Actions: 20, Reads: 2, Searched: 2}
	if report := audit.Check(r.Evidence); !report.OK() || report.Counts != want || report.Counts.Unfinished() != 3 {
		t.Fatalf("%v%+v", report, report.Counts)
	}
}

func TestAnExpiredSearchIsNoPass(t *testing.T) {
	r := cleanRun()
	r.SearchLimit = -time.Second
	if report := audit.Check(r.Evidence); report.OK() || report.Rulings[audit.Serial-1].Verdict != audit.Undecided {
		t.Fatal(report)
	}
}

func TestOneDuplicateIsFoundAmongManyOrders(t *testing.T) {
	r := busyRun(12_000)
	r.repeatLine("cabinet", "o7", nil)
	violations := audit.Check(r.Evidence).Rulings[audit.ExactlyOnce-1].Violations
	if len(violations) != 1 || !slices.Equal(violations[0].Orders, []string{"h7/o7"}) {
		t.Fatal(violations)
	}
}

func busyRun(orders int) *run {
	r := newRun()
	r.Stock = 100_000
	names := []string{"plain", "opioid", "free"}
	for i := range orders {
		r.hospital = fmt.Sprint("h", i%140)
		patient := fmt.Sprint("p", i/560)
		r.place(fmt.Sprint("o", i), patient, names[i%len(names)], 1+i%5)
		if i%19 == 0 {
			r.read(patient)
		}
	}
	return r
}

func BenchmarkCheck(b *testing.B) {
	for _, orders := range []int{50, 2_000_000} {
		b.Run(fmt.Sprint(orders, " orders"), func(b *testing.B) {
			evidence := busyRun(orders).Evidence
			for b.Loop() {
				if report := audit.Check(evidence); !report.OK() {
					b.Fatal(report)
				}
			}
		})
	}
}

func FuzzCheck(f *testing.F) {
	seed := cleanRun()
	for i, a := range seed.Attempts {
		line := seed.Actions["cabinet"][0]
		f.Add(uint8(i), a.HTTP, []byte(a.Body), []byte(line.Request), []byte(line.Reply))
	}
	f.Fuzz(func(t *testing.T, at uint8, status int, body, request, reply []byte) {
		r := cleanRun()
		a := &r.Attempts[int(at)%len(r.Attempts)]
		a.HTTP, a.Body = status, body
		line := &r.Actions[audit.Systems[int(at)%len(audit.Systems)]][0]
		line.Request, line.Reply = request, reply
		if report := audit.Check(r.Evidence); len(report.Rulings) != 5 {
			t.Fatal(report)
		}
	})
}
