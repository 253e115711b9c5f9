package operator

import (
	"bytes"
	"strings"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/once/onceclient"
)

// strandedCalls follows the calls that a forgotten history may have made. That history
// may have voided the attempt in doubt and made another, so any attempt's reply counts.
// They are keyed by their ids without the attempt's number.
type strandedCalls map[string]*onceclient.Evidence

func withoutAttempt(call string) string { return call[:strings.LastIndexByte(call, ':')+1] }

func strandedAmong(doubts []onceclient.Doubt) strandedCalls {
	calls := strandedCalls{}
	for _, doubt := range doubts {
		if doubt.Stranded {
			calls[withoutAttempt(doubt.Call)] = &onceclient.Evidence{Call: doubt.Call}
		}
	}
	return calls
}

func (s strandedCalls) follow(action *outside.Action) {
	if evidence := s[withoutAttempt(action.Call)]; evidence != nil && performed(action) {
		evidence.Replies = append(evidence.Replies, bytes.Clone(action.Reply))
	}
}

func (s strandedCalls) addTo(found findings) {
	for _, evidence := range s {
		if len(evidence.Replies) > 0 {
			found[evidence.Call] = evidence
		}
	}
}
