package audit_test

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
)

// planted is a fault put into a clean run, and the rule and order that the
// report must name for it.
type planted struct {
	name, rule, order string
	plant             func(r *run)
}

func expectCaught(t *testing.T, promise audit.Promise, faults []planted) {
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			r := cleanRun()
			fault.plant(r)
			report := audit.Check(r.Evidence)
			ruling := report.Rulings[promise-1]
			named := slices.ContainsFunc(ruling.Violations, func(v audit.Violation) bool {
				return v.Rule == fault.rule && slices.Contains(v.Orders, "h/"+fault.order)
			})
			if !named || ruling.Verdict != audit.Broken || report.OK() {
				t.Fatalf("want %s of %s, got\n%v", fault.rule, fault.order, report)
			}
		})
	}
}

func TestRepeatedAndMissingCallsAreCaught(t *testing.T) {
	expectCaught(t, audit.ExactlyOnce, []planted{
		{"a second dose under a new call id", "duplicate_call", "first", func(r *run) { r.repeatLine("cabinet", "first", nil) }},
		{"an unanswered order billed twice", "duplicate_call", "first", func(r *run) { r.tell("first", 0, nil); r.repeatLine("billing", "first", nil) }},
		{"an empty drawer", "missing_call", "gratis", func(r *run) { r.voidLine("cabinet", "gratis") }},
		{"no register entry", "missing_call", "opioid2", func(r *run) { r.tellReply("opioid2", "register", nil); r.voidLine("register", "opioid2") }},
		{"a dose for a rejected order", "extra_call", "over", func(r *run) { r.repeatLine("cabinet", "first", object{"order_id": "over"}) }},
	})
}

func TestLostRecordsAreCaught(t *testing.T) {
	expectCaught(t, audit.Durable, []planted{
		{"not found", "record_lost", "first", func(r *run) { r.again("get", "first", 404, nil) }},
		{"not found, though only the logs knew of it", "record_lost", "first", func(r *run) {
			r.tell("first", 0, nil)
			r.wait(time.Minute)
			r.again("get", "first", 404, nil)
		}},
		{"expired early", "record_lost", "first", func(r *run) { r.wait(6 * 24 * time.Hour); r.again("order", "first", 422, nil) }},
		{"pending again", "record_regressed", "first", func(r *run) { r.again("order", "first", 202, object{"state": "pending"}) }},
		{"admitted again", "position_changed", "first", func(r *run) { r.again("order", "first", 200, object{"position": 99}) }},
		{"another time", "record_changed", "first", func(r *run) { r.again("get", "first", 200, object{"admitted_at": "2027-01-04T08:00:01Z"}) }},
		{"another reason", "record_changed", "over", func(r *run) { r.again("get", "over", 200, object{"reason": "interaction"}) }},
		{"another order", "record_changed", "first", func(r *run) { r.again("get", "first", 200, object{"patient": "bob"}) }},
		{"a reply not stored", "reply_lost", "first", func(r *run) { r.tellReply("first", "billing", nil) }},
	})
}

func TestSerialViolationsAreCaught(t *testing.T) {
	forget := func(r *run) { clear(r.doses) }
	expectCaught(t, audit.Serial, []planted{
		{"a dose limit beaten", "unsafe_call", "race", func(r *run) { r.place("full", "dee", "sedative", 8); forget(r); r.place("race", "dee", "sedative", 1) }},
		{"an interaction missed", "wrong_result", "race", func(r *run) { forget(r); r.place("race", "bob", "sedative", 1) }},
		{"an unanswered order's dose ignored", "unsafe_call", "race", func(r *run) { r.tell("gratis", 0, nil); forget(r); r.place("race", "cy", "free", 1) }},
		{"an unanswered order beats an interaction", "unsafe_call", "race", func(r *run) { forget(r); r.place("race", "bob", "sedative", 1); r.tell("race", 0, nil) }},
		{"the past left in the old cell", "wrong_result", "race", func(r *run) { r.cell, r.position = "b", 0; forget(r); r.place("race", "bob", "sedative", 1) }},
		{"a dose counted from its order's date", "unsafe_call", "race", func(r *run) {
			r.place("old", "dee", "sedative", 8)
			r.first("old").Request.OrderedAt = "2027-01-03T08:00:01Z"
			r.tell("old", 200, object{"ordered_at": "2027-01-03T08:00:01Z"})
			r.wait(time.Minute)
			forget(r)
			r.place("race", "dee", "sedative", 1)
		}},
		{"admitted before it was sent", "wrong_admitted_at", "first", func(r *run) { r.tell("first", 200, object{"admitted_at": "2027-01-04T07:59:00Z"}) }},
		{"admitted after it was answered", "wrong_admitted_at", "first", func(r *run) { r.tell("first", 200, object{"admitted_at": "2027-01-04T08:01:00Z"}) }},
		{"a read gives a dose another time", "wrong_doses", "first", func(r *run) { r.tell("first", 200, object{"admitted_at": "2027-01-04T08:00:01Z"}) }},
		{"a wrong daily total", "wrong_result", "first", func(r *run) { r.tell("first", 200, object{"daily_total": 4}) }},
		{"a wrong rejection", "wrong_result", "over", func(r *run) { r.tell("over", 200, object{"reason": "interaction"}) }},
		{"a bin out of order", "bin_order", "first", func(r *run) { r.swapLines("cabinet", "first", "second") }},
		{"a register out of order", "bin_order", "opioid1", func(r *run) { r.swapLines("register", "opioid1", "opioid2") }},
		{"stock unexplained", "wrong_stock", "late", func(r *run) { r.taken["hfree"]++; r.place("late", "dee", "free", 1) }},
		{"an entry skipped", "wrong_entry", "late", func(r *run) { r.entries["hopioid"]++; r.place("late", "dee", "opioid", 1) }},
		{"a position in the past", "real_time", "late", func(r *run) { r.position = 0; r.place("late", "dee", "unlisted", 1) }},
		{"a stale read", "real_time", "gratis", func(r *run) { r.position--; r.read("cy", "gratis") }},
		{"a read lacks a dose", "wrong_doses", "first", func(r *run) { r.read("ann", "first") }},
		{"a read lists an old dose", "wrong_doses", "first", func(r *run) { r.Window = time.Hour; r.wait(2 * time.Hour); r.read("ann") }},
		{"an unanswered dose comes and goes", "not_linearizable", "gratis", func(r *run) { r.tell("gratis", 0, nil); r.read("cy"); r.read("cy", "gratis") }},
		{"a stale get", "not_linearizable", "first", func(r *run) { r.again("get", "first", 200, object{"state": "pending"}) }},
		{"total: a log out of order", "log_order", "first", func(r *run) { r.Total = true; r.swapLines("billing", "first", "second") }},
		{"total: finished out of turn", "finishing_order", "first", func(r *run) {
			r.Total = true
			r.tell("first", 202, object{"state": "pending"})
			r.again("order", "first", 202, nil)
		}},
	})
}

func TestActionsOfUndoneStateAreCaught(t *testing.T) {
	expectCaught(t, audit.NoRollback, []planted{
		{"an order nobody sent", "never_sent", "ghost", func(r *run) { r.repeatLine("formulary", "first", object{"order_id": "ghost"}) }},
		{"an order that was refused", "refused_but_called", "first", func(r *run) { r.tell("first", 422, nil) }},
		{"a bill with no dose", "groundless_call", "empty", func(r *run) { r.repeatLine("billing", "first", object{"order_id": "empty"}) }},
		{"a reply that was not agreed", "wrong_request", "opioid1", func(r *run) {
			line := r.line("register", "opioid1")
			line.Request = with(line.Request, object{"remaining": 1})
		}},
		{"a position given twice", "position_reused", "late", func(r *run) { r.position--; r.place("late", "dee", "free", 1) }},
	})
}

func TestGuessesAreCaught(t *testing.T) {
	expectCaught(t, audit.NoGuess, []planted{
		{"failed with its dose released", "failed_but_released", "first", func(r *run) { r.tell("first", 424, object{"state": "failed", "reason": "deadline"}) }},
		{"cancelled, and released anyway", "cancelled_but_released", "untold", func(r *run) {
			r.cancel("untold", 200)
			r.place("untold", "dee", "free", 1)
		}},
		{"cancelled after its release", "cancelled_but_released", "first", func(r *run) { r.cancel("first", 200) }},
		{"cancelled by nobody", "cancelled_by_nobody", "stopped", func(r *run) { r.placeCancelled("stopped") }},
		{"cancelled before anybody asked", "cancelled_by_nobody", "stopped", func(r *run) {
			r.placeCancelled("stopped")
			r.wait(time.Second)
			r.cancel("stopped", 200)
		}},
		{"a call is out for an order that nobody sent", "unsettled_for_nothing", "unsent", func(r *run) { r.cancel("unsent", 202) }},
		{"too late for an empty bin", "too_late_for_nothing", "empty", func(r *run) { r.cancel("empty", 409) }},
		{"too late for an order that nobody sent", "too_late_for_nothing", "unsent", func(r *run) { r.cancel("unsent", 409) }},
		{"a reply made up", "invented_reply", "first", func(r *run) { r.tellReply("first", "billing", object{"ref": "guess"}) }},
		{"a formulary answer from memory", "invented_reply", "over", func(r *run) { r.voidLine("formulary", "over") }},
		{"acknowledged while pending", "malformed_answer", "first", func(r *run) { r.tell("first", 200, object{"state": "pending"}) }},
		{"a different order acknowledged", "wrong_order", "first", func(r *run) { r.again("order", "first", 200, nil); r.first("first").Request.Quantity++ }},
		{"a record before its order", "record_of_nothing", "second", func(r *run) { r.first("second").StartUS, r.first("second").EndUS = r.nowUS, r.nowUS }},
		{"a pharmacist contradicted", "wrong_attestation", "empty", func(r *run) { r.tellReply("empty", "cabinet", object{"ref": "manual:pat", "released": true}) }},
	})
}

func TestAReadThatLacksADoseWhoseAnswerWasLostIsCaught(t *testing.T) {
	expectCaught(t, audit.Serial, []planted{
		{"a minute after the cabinet's line", "wrong_doses", "untold", func(r *run) {
			r.place("untold", "dee", "free", 1)
			r.tell("untold", 0, nil)
			r.wait(time.Minute)
			r.read("dee", "untold")
		}},
	})
}

func TestAPositionMayComeLateButNeverGoes(t *testing.T) {
	expectCaught(t, audit.Durable, []planted{
		{"an order ends without one", "position_missing", "late", func(r *run) { r.position = -1; r.place("late", "dee", "unlisted", 1) }},
		{"the cabinet was called without one", "position_missing", "late", func(r *run) {
			r.place("late", "dee", "free", 1)
			r.tell("late", 202, object{"state": "pending", "position": nil, "replies": object{}})
			r.wait(time.Minute)
			r.again("get", "late", 200, nil)
		}},
		{"a later record lacks it", "position_missing", "first", func(r *run) {
			r.again("get", "first", 200, object{"state": "pending", "position": 0, "replies": object{}})
		}},
	})
	expectCaught(t, audit.NoRollback, []planted{
		{"an admission number is given twice", "admission_reused", "first", func(r *run) {
			r.tell("first", 200, object{"admission": 1})
			r.tell("second", 200, object{"admission": 1})
		}},
	})
}

func (r *run) cancel(id string, status int) {
	r.attempt("cancel", history.Request{Hospital: r.hospital, OrderID: id}, status, nil)
}

func (r *run) placeCancelled(id string) {
	r.place(id, "dee", "unlisted", 1)
	r.voidLine("formulary", id)
	a := &r.Attempts[len(r.Attempts)-1]
	a.HTTP, a.Body = 424, encode(object{"order": with(a.Body, object{"state": "failed", "reason": "cancelled", "replies": object{}})})
}

func TestTrueAnswersToCancellationsPass(t *testing.T) {
	r := cleanRun()
	r.cancel("first", 202)
	r.cancel("first", 409)
	r.cancel("empty", 200)
	r.cancel("stopped", 200)
	r.placeCancelled("stopped")
	r.cancel("reused", 200)
	r.nowUS += (8 * 24 * time.Hour).Microseconds()
	r.cancel("second", 200) // Like a record, an answer speaks only for the retention.
	r.place("reused", "eve", "free", 1)
	if report := audit.Check(r.Evidence); !report.OK() {
		t.Fatal(report)
	}
}
