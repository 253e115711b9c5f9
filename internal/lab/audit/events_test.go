package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
)

func TestAFollowersEventsAreJudged(t *testing.T) {
	// Each event is an order's id, a kind and the event's id.
	const first, over = "first released 1", "over rejected 2"
	for _, c := range []struct {
		rule   string
		events []string
	}{
		{"", []string{first, over}},
		{"", []string{first, over, first, "first incident 3"}},
		{"event_skipped", []string{over}},
		{"events_out_of_order", []string{over, first}},
		{"event_renamed", []string{first, over, "first released 3"}},
		{"untrue_event", []string{first, "over released 2"}},
		{"untrue_event", []string{first, "over failed 2"}},
		{"untrue_event", []string{first, over, "unsent rejected 3"}},
	} {
		r, after := newRun(), ""
		r.place("first", "ann", "plain", 7)
		r.place("over", "ann", "plain", 2)
		for i, text := range append(c.events, "") {
			page := []object{}
			if words := strings.Fields(text); text != "" {
				page = append(page, object{"order_id": words[0], "kind": words[1], "id": words[2]})
			}
			r.attempt("events", history.Request{Hospital: r.hospital, After: after}, 200, encode(object{"events": page, "next": fmt.Sprint(i)}))
			after = fmt.Sprint(i)
		}
		report := audit.Check(r.Evidence)
		caught := slices.ContainsFunc(report.Rulings, func(ruling audit.Ruling) bool {
			return slices.ContainsFunc(ruling.Violations, func(v audit.Violation) bool { return v.Rule == c.rule })
		})
		if c.rule == "" && !report.OK() || c.rule != "" && !caught {
			t.Errorf("%q: want %q, got\n%v", c.events, c.rule, report)
		}
	}
}
