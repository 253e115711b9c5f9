package serial

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
)

// checkCalls holds the task's records against what the systems logged. Whether those were
// the right calls is for the serial run to say.
func (c *checker) checkCalls(t *task) {
	for _, call := range slices.Sorted(maps.Keys(t.performed)) {
		actions := t.performed[call]
		cell, number := callid.Origin(actions[0].Call)
		index, known := engine.FindCall(c.App.Rules, call)
		switch {
		case len(actions) > 1:
			c.violated(t, "had its call %s performed %d times, as %s and %s", call, len(actions), actions[0].Call, actions[1].Call)
		case !known:
			c.violated(t, "made the call %s, which the rules don't have", actions[0].Call)
		case t.sentUS == never:
			c.violated(t, "made the call %s, though no client submitted it", actions[0].Call)
		case len(t.records) == 0:
			if c.Settled {
				c.violated(t, "made the call %s, and has no record", actions[0].Call)
			}
		case !t.placed().explains(cell, number, c.App.Rules.Calls()[index]):
			c.violated(t, "is at %s, but made the call %s from another, which was rolled back", t.placed().place(), actions[0].Call)
		case t.final != nil && t.final.State == engine.Failed && !c.mayFailAfter(t.final, index, actions[0].Reply):
			c.violated(t, "ended as %s, and yet its call %s was performed", t.final.outcome(), call)
		}
	}
	for _, r := range t.records {
		for _, call := range slices.Sorted(maps.Keys(r.Replies)) {
			if actions := t.performed[call]; len(actions) == 0 {
				c.violated(t, "has the reply %s to its call %s, which was never performed", r.Replies[call], call)
				return
			} else if len(actions) == 1 && !sameJSON(r.Replies[call], actions[0].Reply) {
				c.violated(t, "has the reply %s to its call %s, but the system logged %s", r.Replies[call], call, actions[0].Reply)
				return
			}
		}
	}
}

func (c *checker) mayFailAfter(final *Record, call int, reply []byte) bool {
	return c.App.Rules.Calls()[call].Harmless || final.Reason == engine.ReasonCancelled && c.App.Rules.ChangedNothing(call, reply)
}

// explains reports whether a call's id can begin with that cell and number. Only a harmless
// call can have the admission number. A record with no position may be older than the call,
// and the position that the task took later is then unknown.
func (r *Record) explains(cell string, number uint64, call engine.CallSpec) bool {
	return cell == r.Cell && (number == r.Position || call.Harmless && number == r.Admission || r.Position == 0 && !r.ended())
}
