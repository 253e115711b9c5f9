package audit

import "slices"

// withoutRepeats is for a formulary that is repeatable. Of the attempts at an order's lookup it keeps the one
// whose reply a record shows, or else the first. An id that is logged twice, or another request, is no repeat.
func withoutRepeats(log []*action, answers []answer) []*action {
	shown := map[string]bool{}
	for _, a := range answers {
		var told reply
		if a.record != nil && a.record.reply(formulary) != nil && decode(a.record.reply(formulary), &told) == nil {
			shown[told.Ref] = true
		}
	}
	stands, lines := map[request]*action{}, map[string]int{}
	for _, a := range log {
		if lines[a.call]++; stands[a.request] == nil || shown[a.reply.Ref] {
			stands[a.request] = a
		}
	}
	return slices.DeleteFunc(log, func(a *action) bool { return stands[a.request] != a && lines[a.call] == 1 })
}
