package shim

import (
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A cell binds no call to an epoch until its connection has answered a challenge: see engine/recipient. The cell
// votes for that question once. It can perform nothing, so the shim repeats it until there is an answer.

const (
	// A question that is lost, or gets an error such as a gateway's 503, is repeated within this share of a call's time.
	challengeRetryShare = 4
	// The wait before a repeat doubles so many times.
	maxChallengeDoublings = 6
	// A system that has answered a challenge too late is given this many times a call's time for the next.
	slowChallengeCalls = 4
)

// A challenge is the question that an epoch's connection has yet to answer. Its id is empty if there is none.
type challenge struct {
	id      string
	askedAt time.Duration
	repeats int
}

func (st *stream) beginChallenge(id string) {
	st.epoch.challenge = challenge{id: strings.Clone(id)}
	st.putChallenge()
}

// putChallenge leaves a cell's own question about that call as it is, since one answer serves both.
func (st *stream) putChallenge() {
	in, c := st.instance, &st.epoch.challenge
	c.askedAt = in.shim.now
	question := &batch.Vote{Call: c.id, Challenge: true}
	if owed := st.epoch.connection.unanswered.find(c.id); owed != nil && !owed.isQuiz {
		question.Quizzes = owed.quizzes
		in.write(owed.stream, question, ticket{}).isChallenge = true
		return
	}
	asked := in.write(st, question, ticket{})
	asked.isQuiz, asked.isChallenge = true, true
}

func (st *stream) isChallenged() bool { return st.epoch != nil && st.epoch.challenge.id != "" }

// isChallenged reports whether the connection for new calls owes any cell that answer.
func (in *instance) isChallenged() bool {
	for _, st := range in.streams {
		if st.isChallenged() {
			return true
		}
	}
	return false
}

func (st *stream) repeatChallengeIfDue() {
	if !st.isChallenged() {
		return
	}
	in, c := st.instance, &st.epoch.challenge
	doublings := min(c.repeats, maxChallengeDoublings)
	dueAt := c.askedAt + min(in.shim.heartbeatInterval()<<doublings, in.Call/challengeRetryShare)
	if owed := st.epoch.connection.unanswered.find(c.id); owed != nil {
		if in.isQueued(owed.sentAt) {
			return
		}
		dueAt = owed.sentAt + min(in.Silence<<doublings, st.epoch.connection.patience()/challengeRetryShare)
	}
	if in.shim.now >= dueAt {
		c.repeats++
		st.putChallenge()
	}
}

// answerChallenges takes what the connection said about a call. Without a sound reply, it has failed.
func (conn *connection) answerChallenges(call *sentCall, reply []byte) {
	if !call.isChallenge {
		return
	}
	in, id := conn.instance, string(call.id)
	if o := &in.outside; conn == o.current {
		o.answersLate = false
	} else if o.current == nil || in.isChallenged() {
		o.answersLate = true
	}
	if call.flawed {
		reply = nil
	}
	quiz := callid.QuizPassedBy(id, reply)
	in.rival.noteChallenge(id, quiz, in.shim.now)
	for _, st := range in.streams {
		if e := st.epoch; e != nil && e.connection == conn && e.challenge.id == id {
			e.challenge = challenge{}
			st.tellProgress(&wire.Forwarded{Challenge: &wire.ChallengeAnswer{Call: id, Quiz: quiz}})
		}
	}
}

// patience is how long the connection may say nothing. A system that is merely slow would otherwise never get past a challenge.
func (conn *connection) patience() time.Duration {
	if in := conn.instance; conn == in.outside.current && in.outside.answersLate {
		return slowChallengeCalls * in.Call
	}
	return conn.instance.Call
}
