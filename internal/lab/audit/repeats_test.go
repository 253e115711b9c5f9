package audit_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/lab/audit"
)

func TestOnlyARepeatableFormularyMayBeAskedAgain(t *testing.T) {
	// The attempt that was given up comes first in the log, and said something else.
	askedBefore := func(r *run, call string) {
		line := *r.line("formulary", "first")
		line.Call, line.Reply = call, with(line.Reply, object{"ref": "given up", "listed": false})
		r.Actions["formulary"] = slices.Insert(r.Actions["formulary"], 0, line)
	}
	r := cleanRun()
	askedBefore(r, "earlier")
	if r.Repeatable = true; !audit.Check(r.Evidence).OK() {
		t.Error(audit.Check(r.Evidence))
	}
	expectCaught(t, audit.ExactlyOnce, []planted{
		{"not declared", "duplicate_call", "first", func(r *run) { askedBefore(r, "earlier") }},
		{"under one id", "duplicate_call", "first", func(r *run) { r.Repeatable = true; askedBefore(r, r.line("formulary", "first").Call) }},
		{"another request", "duplicate_call", "first", func(r *run) { r.Repeatable = true; r.repeatLine("formulary", "first", object{"drug": "other"}) }},
		{"the cabinet", "duplicate_call", "first", func(r *run) { r.Repeatable = true; r.repeatLine("cabinet", "first", nil) }},
	})
}
