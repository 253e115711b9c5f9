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

// wouldBeLogged is false if the call's own log may be a copy that failed, or its system may have been away by the time of the line.
func (s *search) wouldBeLogged(name string, line *outside.Action) bool {
	tenant, _, _ := engine.ParseCall(line.Call)
	labels := s.logsOf(engine.SystemOf(name), tenant)
	return len(labels) > 0 && !slices.ContainsFunc(labels, func(label string) bool {
		sinceUS, isOwed := s.owedSinceUS[label]
		return s.blank[label] != nil || isOwed && sinceUS <= line.AtUS
	})
}
