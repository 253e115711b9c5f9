package shim_test

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// An inquiry has one question out apart, and a connection for calls that is well.
type inquiry struct {
	*rig
	votes uint64
}

func newInquiry(t *testing.T) *inquiry {
	q := &inquiry{newRig(t), 2}
	q.askInVain("dose", "other")
	q.FromOutside(q.connection, &wire.Reply{Call: "other", Body: []byte("done")})
	q.repeat()
	return q
}

func (q *inquiry) repeat() {
	q.votes++
	q.ask(q.votes, &batch.Vote{Call: "dose", Apart: true})
}

// timeRecall repeats the question. It returns zero if that is not recalled.
func (q *inquiry) timeRecall() time.Duration {
	q.recalled = nil
	for waited := heartbeat; waited < callTime; waited += heartbeat {
		q.repeat()
		if q.wait(heartbeat); len(q.recalled) > 0 {
			return waited
		}
	}
	return 0
}

func TestARepeatedQuestionGetsEverLongerTriesAndThenACallsWholeTime(t *testing.T) {
	for name, end := range map[string]func(*inquiry){
		"no byte":           func(q *inquiry) { q.Unheard(shim.Question{Call: "dose"}) },
		"part of an answer": func(q *inquiry) { q.Answered(shim.Question{Call: "dose"}, nil, nil) },
	} {
		q := newInquiry(t)
		var tries []time.Duration
		for range 4 {
			q.repeat()
			tries = append(tries, q.timeRecall())
			end(q)
			q.flush()
		}
		if !slices.Equal(tries, []time.Duration{4 * heartbeat, 8 * heartbeat, 15 * heartbeat, 0}) {
			t.Errorf("with %s, its tries were recalled after %v", name, tries)
		}
	}
}

func TestAQuestionIsRecalledOnlyOnceTheCellRepeatsItAndIsThenAskedAtOnce(t *testing.T) {
	q := newInquiry(t)
	if q.wait(5 * heartbeat); len(q.recalled) > 0 {
		t.Fatal("it was recalled with no repeat")
	}
	if took := q.timeRecall(); took != heartbeat {
		t.Fatalf("it was recalled %v after its repeat", took)
	}
	q.Unheard(q.recalled[0])
	if q.flush(); len(q.asked) != 2 {
		t.Errorf("it asked %q", q.asked)
	}
}

func TestARecalledQuestionDoesNotGoToTheNextAddress(t *testing.T) {
	q := newInquiry(t)
	q.timeRecall()
	q.asked, q.instance.Address = nil, 2
	q.Front(q.instance)
	q.Unheard(q.recalled[0])
	if q.flush(); len(q.asked) > 0 {
		t.Errorf("the new address was asked about %q", q.asked)
	}
}
