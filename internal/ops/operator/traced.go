package operator

import (
	"encoding/json"
	"slices"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
)

// Most calls that change something are followed by one to another system. If that system's log lacks
// the second, the task ended before the first, and says nothing against the first one's empty log.

// wouldBeTraced reports whether another log would show it, had the call of that name followed the line and done its work.
func (s *search) wouldBeTraced(name string, line *outside.Action) bool {
	then := s.App.At(engine.VersionOf(line.Call))
	if then.Recovery.Owes == nil {
		return false
	}
	earlier := usableReply(s.App, line.Call, line.Reply)
	for _, reply := range sampleReplies(then.Recovery, name) {
		replies := map[string]json.RawMessage{engine.CallName(line.Call): earlier, name: reply}
		for _, next := range then.Rules.Calls() {
			if next.Follows == name && then.Recovery.Owes(next.Name, replies) && s.wouldBeLogged(next.Name, line) {
				return true
			}
		}
	}
	return false
}

// sampleReplies returns those that a person could give for a call that was performed.
func sampleReplies(recovery app.Recovery, name string) (replies []json.RawMessage) {
	for _, detail := range recovery.Details {
		finding := Finding{Performed: true, Details: map[string]int{detail.Name: 1}}
		if reply, err := finding.fields(recovery, name); err == nil {
			replies = append(replies, reply)
		}
	}
	return replies
}

// wouldBeLogged is true only if the call's own log shows that its system still served after the line, and was not behind by then.
func (s *search) wouldBeLogged(name string, line *outside.Action) bool {
	tenant, _, _ := engine.ParseCall(line.Call)
	labels := s.logsOf(engine.SystemOf(name), tenant)
	return len(labels) > 0 && !slices.ContainsFunc(labels, func(label string) bool {
		sinceUS, isOwed := s.owedSinceUS[label]
		return isOwed && sinceUS <= line.AtUS || s.lastCallUS(label) <= line.AtUS
	})
}

// lastCallUS is until when an instance's log shows that it served the cell.
func (s *search) lastCallUS(label string) (us int64) {
	for _, file := range s.Logs[label] {
		us = max(us, s.spans[file].lastUS)
	}
	return us - s.fastUS[label]
}
