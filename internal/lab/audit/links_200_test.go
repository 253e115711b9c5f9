package audit_test

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
)

func TestADoseThatLeavesWithoutALinkAfterIts200IsCaughtWhateverPlacesTheLink(t *testing.T) {
	for name, c := range map[string]struct {
		status, position int
		showsALaterOne   bool
		isBroken         bool
	}{
		"its answer names its place":             {200, 2, false, true},
		"its answer names none":                  {200, 0, false, true},
		"its answer shows one whose own is lost": {200, 2, true, true},
		"it got 202":                             {202, 0, false, false},
	} {
		r := newRun()
		r.place("o1", "ann", "plain", 7)
		r.place("o2", "bob", "plain", 2)
		link := history.Request{Hospital: "h", Patient: "ann", SameAs: "bob", OrderedAt: time.UnixMicro(r.nowUS).UTC().Format(time.RFC3339Nano)}
		shown := link
		if c.showsALaterOne {
			shown.OrderedAt = time.UnixMicro(r.nowUS + 1).UTC().Format(time.RFC3339Nano)
			r.attempt("link", shown, 0, nil)
		}
		r.attempt("link", link, c.status, encode(object{"as_of": shown.OrderedAt, "linked": true, "position": c.position}))
		r.again("get", "o2", 200, object{"state": "pending", "replies": nil, "daily_total": nil})
		r.first("o2").EndUS = r.nowUS
		report := audit.Check(r.Evidence)
		isCaught := slices.ContainsFunc(report.Rulings, func(ruling audit.Ruling) bool {
			return slices.ContainsFunc(ruling.Violations, func(v audit.Violation) bool { return v.Rule == "unsafe_call" || v.Rule == "released_after_link" })
		})
		if isCaught != c.isBroken || report.OK() == c.isBroken {
			t.Errorf("%s: the audit says\n%v", name, report)
		}
	}
}
