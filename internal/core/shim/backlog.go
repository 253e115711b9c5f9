package shim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// A cell repeats a question by the clock. If its system is slow, and takes questions one at a time, the repeats can
// come faster than the answers, and each quiz then waits behind them all.
//
// So while a system is seen to work through earlier questions, one that it has yet to reach is neither given up nor put again.

const (
	// The next answer is expected within this many times as long as the last one took, and a call's time at most.
	backlogSlack = 4
	// Questions on different sockets may pass each other by this share of that time.
	passingShare = 16
)

// backlog is what the latest answers to questions have shown.
type backlog struct {
	// reached is when the latest question that has been answered was put.
	reached time.Duration
	// The system is taken to be at work for span after heardAt.
	heardAt, span time.Duration
	// deferred has the questions that a cell repeated while they were queued. They go apart once they no longer are.
	deferred times
}

// noteAnswer is for a question that was first and last put at those times. Nothing says which copy was answered.
func (in *instance) noteAnswer(firstAt, lastAt time.Duration) {
	b, now := &in.questions.backlog, in.shim.now
	b.reached, b.heardAt, b.span = max(b.reached, firstAt), now, min(backlogSlack*(now-lastAt), in.Call)
}

// noteWork follows the answer to a copy of a question.
func (b *backlog) noteWork(now time.Duration) { b.heardAt = now }

// isQueued reports whether a question that was put then, and has had no answer, seems to wait for its turn.
func (in *instance) isQueued(putAt time.Duration) bool {
	b := &in.questions.backlog
	return putAt+b.span/passingShare >= b.reached && in.isAtWork()
}

func (in *instance) isAtWork() bool {
	b := &in.questions.backlog
	return in.shim.now < b.heardAt+b.span
}

// joinsEarlier reports whether a cell's question need not be put now, since an earlier one is likely to answer it.
func (st *stream) joinsEarlier(question *batch.Vote) bool {
	in := st.instance
	if slices.ContainsFunc(in.voids, func(void *heldVoid) bool { return void.answers(st, question.Call) }) {
		return true
	}
	call := in.lastAsked(question.Call)
	switch {
	case call == nil || call.stream != st:
		return false
	case in.isQueued(call.sentAt):
		in.questions.backlog.deferred.set(question.Call, in.shim.now)
	case !in.wasJustCopied(call):
		return false
	}
	call.quizzes = strings.Clone(question.Quizzes)
	return true
}

// answers reports whether another void of that call would only wait for the same quizzes.
func (void *heldVoid) answers(st *stream, call string) bool {
	if void.call != call || void.stream != st {
		return false
	}
	in := st.instance
	if void.drill.repeating && in.shim.now-void.heardAt < 2*in.Call { // A copy's answer would come in place of the repeat's.
		return true
	}
	return void.isQueued() || void.on == nil && in.shim.now-void.heardAt < in.Call
}

// lastAsked returns the call as the latest connection has it that owes a cell's question about it an answer, or nil.
func (in *instance) lastAsked(id string) *sentCall {
	for _, conn := range slices.Backward(in.outside.connections) {
		if call := conn.unanswered.find(id); call != nil && call.questions > 0 && !call.isQuiz && !call.repliedBadly {
			return call
		}
	}
	return nil
}

// wasJustCopied is for a system whose repeats go with the calls. While it is silent, they come no faster than tries apart do.
func (in *instance) wasJustCopied(call *sentCall) bool {
	if in.Sockets == 0 || call.questions < 2 || in.couldStopCalls(string(call.id)) {
		return false
	}
	silent := max(in.outside.repliedAt, in.questions.backlog.heardAt) < call.sentAt
	return silent && in.shim.now-call.sentAt < in.Call>>maxRecalls
}

// putDeferred is for each heartbeat.
func (in *instance) putDeferred() {
	deferred := in.questions.backlog.deferred
	if len(deferred) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(deferred)) {
		call := in.lastAsked(id)
		if call != nil && in.isQueued(call.sentAt) {
			continue
		}
		if delete(deferred, id); call != nil {
			in.askApart(call.stream, &batch.Vote{Call: id, Quizzes: call.quizzes})
		}
	}
}
