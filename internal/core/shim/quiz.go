package shim

import (
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A void counts only from the controller that had the call. Unless it comes on the very socket that took
// the call, the shim holds it back and puts its question's quizzes: it asks to settle ids which
// that controller has answered. Only that one can repeat their replies.
//
// Where calls share a socket, the quizzes follow the void on its own, since another may lead to another controller.
// So a void that came apart is asked for again, with the calls.
//
// Where each has its own, the quizzes go on new sockets, and a drill follows them: see drill.go.

// A void is held for this many times a call's time, and then for as long as its quizzes are queued. If it is dropped then, its cell asks again.
const heldVoidCalls = 4

// A heldVoid waits for the answers to its quizzes.
type heldVoid struct {
	stream *stream
	call   string
	// address is where it came from, and heardAt when.
	address uint64
	heardAt time.Duration
	// lacks has the questions that are yet to be answered. provable says that it is proven once there are none.
	lacks    []string
	provable bool
	drill    drill
	// on is the connection for those, or nil if they go apart. put says that they have gone, at putAt.
	on    *connection
	put   bool
	putAt time.Duration
}

func (st *stream) newVoid(call string, address uint64, quizzes string) *heldVoid {
	void := &heldVoid{stream: st, call: call, address: address, lacks: strings.Fields(quizzes), provable: quizzes != ""}
	if st.instance.Sockets > 0 {
		void.drill.proof, _, _ = strings.Cut(quizzes, " ")
		void.drill.endsAt = st.instance.shim.now + st.instance.Call/drillShare
	}
	return void
}

// takeVoid is for one that the connection owed.
func (conn *connection) takeVoid(call *sentCall) {
	void := call.stream.newVoid(string(call.id), conn.address, call.quizzes)
	switch {
	case conn.instance.Sockets > 0:
	case call.made():
		void.lacks, void.provable = nil, true
	default:
		void.on, void.lacks = conn, slices.DeleteFunc(void.lacks, conn.passed.has)
	}
	conn.instance.holdVoid(void)
}

// takeVoidApart is for one whose connection has been closed.
func (in *instance) takeVoidApart(asker *asker, call string) {
	switch q := &in.questions; {
	case in.Sockets > 0, asker.quizzes == "":
		in.holdVoid(asker.stream.newVoid(call, asker.address, asker.quizzes))
	case asker.address == in.Address:
		asker.try = try{}
		q.askers[call], q.returning = asker, append(q.returning, call)
	}
}

func (in *instance) holdVoid(void *heldVoid) {
	if len(void.lacks) == 0 {
		void.report()
		return
	}
	void.heardAt, in.voids = in.shim.now, append(in.voids, void)
	in.stir()
}

func (void *heldVoid) report() {
	failed := len(void.lacks) > 0
	void.stream.report(&wire.Reply{Call: void.call, Address: void.address, Proven: void.provable && !failed, FailedQuiz: failed})
}

func passes(answer *wire.Reply) bool {
	return callid.QuizPassedBy(answer.Call, answer.Body) == answer.Call
}

// putQuizzes sends no more apart until the last are answered, since those left before the voids that have come meanwhile.
func (in *instance) putQuizzes() {
	in.dropVoids()
	in.voids = slices.DeleteFunc(in.voids, (*heldVoid).endDrillIfDue)
	busyApart := in.questions.quizzes > 0
	for _, void := range in.voids {
		if void.put {
			continue
		}
		if in.Sockets > 0 && void.on != in.outside.current {
			void.on = nil
		}
		if void.on == nil && busyApart {
			continue
		}
		void.put, void.putAt = true, in.shim.now
		for _, quiz := range void.lacks {
			in.putQuiz(void, quiz)
		}
	}
}

func (in *instance) putQuiz(void *heldVoid, quiz string) {
	question := &batch.Vote{Call: quiz}
	if void.drill.repeating {
		question.Repeat, question.Quizzes = true, void.drill.proof
	}
	if void.on == nil {
		in.quizApart(void.stream, question)
		return
	}
	switch owed := void.on.unanswered.find(quiz); {
	case owed != nil && (in.shim.now-owed.sentAt <= in.Silence || in.isQueued(owed.sentAt)):
	case void.on == in.outside.current:
		in.write(void.stream, question, ticket{}).isQuiz = true
	default:
		void.on.quizRetired(void.stream, quiz)
	}
}

// dropVoids forgets those that have waited too long, and those whose author can no longer be quizzed.
func (in *instance) dropVoids() {
	in.voids = slices.DeleteFunc(in.voids, func(void *heldVoid) bool {
		beyondReach := in.dropped || void.address != in.Address || void.hasLostItsSocket()
		return beyondReach || in.shim.now-void.heardAt > heldVoidCalls*in.Call && !void.isQueued()
	})
}

func (void *heldVoid) hasLostItsSocket() bool {
	in := void.stream.instance
	return in.Sockets == 0 && in.shim.sockets.open[void.on.number] == nil
}

// isQueued reports whether its quizzes seem only to wait for their turn.
func (void *heldVoid) isQueued() bool {
	in := void.stream.instance
	if !void.put {
		return in.isAtWork()
	}
	return in.isQueued(void.putAt)
}

// awaits reports whether the void waits for the answer to that quiz, on that connection or apart.
func (void *heldVoid) awaits(on *connection, quiz string) bool {
	return void.put && void.on == on && slices.Contains(void.lacks, quiz)
}

// grade takes any answer that came on that connection, or with none apart.
func (in *instance) grade(on *connection, answer *wire.Reply) {
	in.voids = slices.DeleteFunc(in.voids, func(void *heldVoid) bool { return void.awaits(on, answer.Call) && void.take(answer) })
}

// take is for an answer that the void awaits.
func (void *heldVoid) take(answer *wire.Reply) (decided bool) {
	switch in := void.stream.instance; {
	case answer.Call == void.call && len(answer.Body) > 0: // The cell hears of that as of any quiz's reply, and asks again.
		in.rival.note(in.shim.now)
		return true
	case answer.FailedQuiz, !void.drill.repeating && !passes(answer):
		in.rival.note(in.shim.now)
		void.report()
		return true
	case answer.Bare: // It answers a cell's question about that call.
		void.askAgain()
		return false
	}
	if void.lacks = slices.DeleteFunc(void.lacks, func(quiz string) bool { return quiz == answer.Call }); len(void.lacks) > 0 {
		return false
	}
	if void.goOnWithDrill() {
		return false
	}
	void.report()
	return true
}

func (void *heldVoid) askAgain() {
	in := void.stream.instance
	void.put, void.heardAt = false, in.shim.now
	in.stir()
}

// quizWithCalls follows a quiz that went apart and got no answer. The system may take no more connections.
func (in *instance) quizWithCalls(quiz string) {
	for _, void := range in.voids {
		if void.awaits(nil, quiz) {
			void.on, void.put = in.outside.current, false
		}
	}
}

// reportQuiz passes on the reply to one of the stream's quizzes, which may be the only sign of a second performance.
// The call may be another cell's.
func (st *stream) reportQuiz(call string, reply []byte) {
	if len(reply) == 0 || callid.IsStore(call) {
		return
	}
	for _, to := range st.instance.streams {
		if to == st || st.instance.shim.Cells[to.cell.index] == originOf(call) {
			to.report(&wire.Reply{Call: call, Body: reply, Unasked: true})
		}
	}
}
