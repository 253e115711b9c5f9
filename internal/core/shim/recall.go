package shim

import (
	"maps"
	"slices"
	"time"
)

// A question apart whose answer is lost would keep its place for a call's time, and swallow the cell's repeats of it.
// So a repeat recalls the try that is out, and the question goes on a new socket.
//
// The system may only be slow. So each try gets twice as long as the last: an eighth, a quarter and a half
// of a call's time. Together they count as one that was unheard, after which none is recalled.
// Nor is more than one question hurried, until the answer to a later one shows that the others were lost.
const maxRecalls = 3

// A try is a question's time on one socket.
type try struct {
	state   tryState
	beganAt time.Duration
}

type tryState uint8

const (
	noTry tryState = iota
	tryOut
	// tryRepeated: it is out, and the cell has asked again.
	tryRepeated
	tryRecalled
	// tryExpired: it has had its whole time.
	tryExpired
)

func (t *try) repeat() {
	if t.state == tryOut {
		t.state = tryRepeated
	}
}

func (t *try) isOut() bool { return t.state == tryOut || t.state == tryRepeated }

// recallQuestions is for each heartbeat. It also ends the tries whose time is up.
func (in *instance) recallQuestions() {
	s, q := in.shim, &in.questions
	if len(q.askers) == 0 {
		return
	}
	calls := slices.Sorted(maps.Keys(q.askers))
	hurrying := slices.ContainsFunc(calls, func(call string) bool { return q.askers[call].recalls > 0 })
	for _, call := range calls {
		asker := q.askers[call]
		t, waited := &asker.try, s.now-asker.try.beganAt
		if !t.isOut() || in.isQueued(t.beganAt) {
			continue
		}
		mayBeRenewed := t.state == tryRepeated && asker.recalls < maxRecalls && q.unheard[call] == 0
		hasItsTurn := !hurrying || asker.recalls > 0 || t.beganAt < q.backlog.reached
		switch {
		case waited >= in.Call:
			t.state = tryExpired
		case mayBeRenewed && hasItsTurn && waited >= in.Call>>(maxRecalls-asker.recalls):
			t.state, hurrying = tryRecalled, true
		default:
			continue
		}
		s.effects.Recall = append(s.effects.Recall, Question{in.ID, call})
	}
}

func (s *Shim) isRecalled(asked Question) bool {
	return s.roster.byID[asked.Instance].questions.askers[asked.Call].try.state == tryRecalled
}

// renew ends a try that had no answer. It reports whether another follows at once.
func (q *questions) renew(call string) bool {
	asker := q.askers[call]
	recalled := asker.try.state == tryRecalled
	asker.try.state = noTry
	if !recalled || asker.recalls+1 >= maxRecalls {
		return false
	}
	asker.recalls, q.waiting = asker.recalls+1, slices.Insert(q.waiting, 0, call)
	return true
}
