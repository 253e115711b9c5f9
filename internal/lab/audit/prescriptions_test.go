package audit_test

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
)

// A ward is a run with one prescription, whose answers show what it was last told.
type ward struct {
	*run
	shown object
}

func (w *ward) stamp(from time.Duration) string {
	return time.UnixMicro(w.nowUS).Add(from).UTC().Format(time.RFC3339Nano)
}

func (w *ward) answer(change *history.Change) {
	w.attempt("prescription", history.Request{Hospital: "h", Prescription: "rx"}, 200, encode(w.shown))
	w.Attempts[len(w.Attempts)-1].Change = change
}

func prescribing(everyS, maxDoses int) *ward {
	w := &ward{run: newRun()}
	terms := history.Change{Patient: "ann", Drug: "free", Quantity: 2, Start: w.stamp(0), End: w.stamp(time.Hour), AsOf: w.stamp(0), EveryS: everyS, MaxDoses: maxDoses}
	w.shown = object{
		"patient": "ann", "drug": "free", "quantity": 2, "start": terms.Start, "end": terms.End, "as_of": terms.AsOf,
		"every_s": everyS, "max_doses": maxDoses, "status": "active", "doses": 0,
	}
	w.answer(&terms)
	return w
}

func (w *ward) set(status string) {
	w.shown["status"], w.shown["status_as_of"] = status, w.stamp(0)
	w.answer(&history.Change{Status: status, AsOf: w.stamp(0), Why: "a test"})
}

// take has the cell release a dose under the prescription, whatever that says.
func (w *ward) take(id string, quantity int) {
	w.place(id, "ann", "free", quantity)
	w.first(id).Request.Prescription = "rx"
	w.tell(id, 200, object{"prescription": "rx"})
	line := w.line("cabinet", id)
	line.Request = with(line.Request, object{"prescription": "rx"})
	w.shown["doses"] = w.shown["doses"].(int) + 1
}

// stopBehindACall answers a stop, and then a read, while the call of a second dose is out.
func (w *ward) stopBehindACall(status int, stopIsUnsettled, readIsUnsettled bool) {
	w.wait(time.Minute)
	w.take("o2", 1)
	w.shown["doses"], w.shown["unsettled"] = 1, stopIsUnsettled
	w.set("stopped")
	w.Attempts[len(w.Attempts)-1].HTTP, w.shown["unsettled"] = status, readIsUnsettled
	w.answer(nil)
	w.first("o2").EndUS = w.nowUS
}

// forget has the cell answer a read as if it had never heard of the prescription.
func (w *ward) forget() {
	w.answer(nil)
	w.Attempts[len(w.Attempts)-1].HTTP = 404
}

// beginAnew sends terms to a cell that shows no earlier status, and that many doses.
func (w *ward) beginAnew(doses int) {
	terms := *w.Attempts[0].Change
	terms.Start, terms.End, terms.AsOf = w.stamp(0), w.stamp(time.Hour), w.stamp(0)
	w.shown["start"], w.shown["end"], w.shown["as_of"], w.shown["status"], w.shown["doses"] = terms.Start, terms.End, terms.AsOf, "active", doses
	w.answer(&terms)
}

const retention = 7 * 24 * time.Hour

func TestABrokenPrescriptionIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		rule string
		play func(*ward)
	}{
		"a course that is kept to": {"", func(w *ward) { w.set("held"); w.set("active"); w.wait(time.Minute); w.take("o2", 2); w.set("stopped") }},
		"too soon":                 {"unsafe_call", func(w *ward) { w.wait(59 * time.Second); w.take("o2", 1) }},
		"too much":                 {"unsafe_call", func(w *ward) { w.wait(time.Minute); w.take("o2", 3) }},
		"past the end":             {"unsafe_call", func(w *ward) { w.wait(time.Hour); w.take("o2", 1) }},
		"while it is held":         {"unsafe_call", func(w *ward) { w.set("held"); w.wait(time.Minute); w.take("o2", 1) }},
		"a stop that is undone":    {"wrong_prescription", func(w *ward) { w.set("stopped"); w.set("active") }},
		"a count that is lost":     {"wrong_count", func(w *ward) { w.shown["doses"] = 0; w.answer(nil) }},
		"one that is lost":         {"prescription_lost", (*ward).forget},

		"forgotten a retention after its end": {"", func(w *ward) { w.wait(time.Hour + retention); w.forget() }},
		"forgotten a minute sooner":           {"prescription_lost", func(w *ward) { w.wait(59*time.Minute + retention); w.forget() }},
		"forgotten though a stop renewed it":  {"prescription_lost", func(w *ward) { w.wait(2 * time.Hour); w.set("stopped"); w.wait(retention - time.Minute); w.forget() }},
		"begun anew after its stop": {"", func(w *ward) {
			w.set("stopped")
			w.wait(time.Hour + retention)
			w.beginAnew(0)
			w.take("o2", 1)
			w.answer(nil)
		}},
		"begun anew too soon":        {"wrong_prescription", func(w *ward) { w.set("stopped"); w.wait(retention); w.beginAnew(0) }},
		"only its stop is forgotten": {"wrong_count", func(w *ward) { w.set("stopped"); w.wait(time.Hour + retention); w.beginAnew(1) }},
		"its second life is lost":    {"prescription_lost", func(w *ward) { w.wait(time.Hour + retention); w.beginAnew(0); w.forget() }},
		"past max_doses": {"unsafe_call", func(w *ward) {
			for _, id := range []string{"o2", "o3"} {
				w.wait(time.Minute)
				w.take(id, 1)
			}
		}},
		"a 200 while a call was out":      {"released_after_stop", func(w *ward) { w.stopBehindACall(200, false, true) }},
		"a 200 that says so":              {"released_after_stop", func(w *ward) { w.stopBehindACall(200, true, true) }},
		"a read that hides the call":      {"released_after_stop", func(w *ward) { w.stopBehindACall(202, true, false) }},
		"a read that shows the call":      {"", func(w *ward) { w.stopBehindACall(202, true, true) }},
		"an active one that is unsettled": {"unsettled_for_nothing", func(w *ward) { w.shown["unsettled"] = true; w.answer(nil) }},
	} {
		w := prescribing(60, 2)
		w.take("o1", 1)
		c.play(w)
		report := audit.Check(w.Evidence)
		caught := slices.ContainsFunc(report.Rulings, func(ruling audit.Ruling) bool {
			return slices.ContainsFunc(ruling.Violations, func(v audit.Violation) bool { return v.Rule == c.rule })
		})
		if c.rule == "" && !report.OK() || c.rule != "" && !caught {
			t.Errorf("%s: want %q, got\n%v", name, c.rule, report)
		}
	}
}
