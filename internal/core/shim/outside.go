package shim

import (
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// maxUnasked bounds a burst of replies that nobody asked for.
const maxUnasked = 1024

// outside is an instance's connections.
type outside struct {
	// current is the one that open epochs use. It has been nil since downSince, between connections.
	current     *connection
	downSince   time.Duration
	connections []*connection
	// dialing is the number of the one that is being made, or zero.
	dialing uint64
	dialAt  time.Duration
	sweepAt time.Duration
	// hung says that the system has gone silent, and wokeAt is when that last ended.
	hung     bool
	wokeAt   time.Duration
	blocking blocking
	// answersLate says that a challenge was answered only after its connection was given up.
	answersLate bool
	// silentAt is when a connection last went silent, and repliedAt when any last had a reply.
	silentAt, repliedAt time.Duration
	// unasked counts the unasked replies that were reported, less one for each call since. It is bounded,
	// so that a system that repeats itself can't flood the cell's log, however often it reconnects.
	unasked int
}

type connection struct {
	number     uint64
	instance   *instance
	unanswered owedCalls
	// address is the one that its instance had when it was made.
	address uint64
	// awaited has the calls that were both made and settled here, and have had one answer, with when
	// that came. The other may still come: a system can call a slow call void, and then perform it.
	awaited times
	// passed has the quizzes that were passed here.
	passed times
	// performed is the id of the last call that was made and performed here, and performedAt when its reply came.
	performed   []byte
	performedAt time.Duration
	// performances counts such calls.
	performances uint64
	// senders has the cells that calls' ids have named, each with a cell that sent such calls. A
	// deferred call keeps its id when its tenant moves, so that may be another.
	senders []sender
	// unheard calls have been sent since the last reply, the first at unheardSince.
	unheard      int
	unheardSince time.Duration
	// askedTwice counts the calls that may rightly get a second answer, because they
	// were asked about here while still unanswered.
	askedTwice int
	// garbledAt is when garbage that names no call last came. It is zero once no call
	// can be blamed for that any more.
	garbledAt time.Duration
	// keepUntil leaves time for a second reply to follow a late one. A slow call is the
	// kind that a proxy retries.
	keepUntil time.Duration
	// silent says that it was given up as silent, and that the system has not replied since.
	silent bool
	// served says that it has had an answer.
	served bool
}

type sender struct {
	origin string
	stream *stream
}

// times has when something last happened to each of some calls. The zero value is empty.
type times map[string]time.Duration

func (t *times) set(call string, at time.Duration) {
	if *t == nil {
		*t = times{}
	}
	(*t)[strings.Clone(call)] = at
}

func (t times) has(call string) bool {
	_, found := t[call]
	return found
}

// write puts a call, or a question about one, in the batch for the current connection.
func (in *instance) write(st *stream, vote *batch.Vote, t ticket) *sentCall {
	s, conn := in.shim, in.outside.current
	call, owed := conn.unanswered.add(vote.Call, &s.spareCalls)
	switch {
	case len(vote.Request) == 0:
		call.noteQuestion(s.now)
		call.quizzes = strings.Clone(vote.Quizzes)
		in.questions.suspects.set(vote.Call, s.now)
	case vote.FollowsUp():
		call.followUps++
	default:
		call.ticket, owed = t, false
		st.cell.memory.sightings.noteCalled(in.ID, &st.sighting)
	}
	if owed {
		conn.askedTwice++
	}
	call.stream, call.sentAt, call.repliedBadly = st, s.now, false
	if origin := originOf(vote.Call); !slices.Contains(conn.senders, sender{origin, st}) {
		conn.senders = append(conn.senders, sender{strings.Clone(origin), st})
	}
	in.outside.unasked = max(in.outside.unasked-1, 0)
	if conn.unheard++; conn.unheard == 1 {
		conn.unheardSince = s.now
	}
	s.agreed.add(vote)
	return call
}

// FromOutside takes a reply, or with no body the word that a call is void, and keeps no part of it. It
// reports whether that was to be expected. Of two answers to one question, the first stands.
func (s *Shim) FromOutside(number uint64, reply *wire.Reply) (expected bool) {
	conn, call := s.find(number, reply.Call)
	if call == nil || reply.Unasked {
		return conn == nil || conn.takeUnasked(reply)
	}
	if len(reply.Body) == 0 && call.questions == 0 {
		s.BadReply(number, &wire.BadReply{Call: reply.Call}) // Only settle can void a call.
		return false
	}
	in, o := conn.instance, &conn.instance.outside
	if call.made() && call.askedAbout() {
		conn.awaited.set(reply.Call, s.now)
	}
	conn.noteServed(call)
	if call.questions > 0 {
		in.noteAnswer(call.askedAt, call.sentAt)
	}
	in.questions.clear(reply.Call)
	conn.unheard, o.repliedAt = 0, s.now
	if s.now-call.sentAt > in.Call {
		conn.keepUntil = s.now + 2*in.Call
	}
	in.wake()
	conn.sight(call, reply.Body)
	conn.takeAnswer(call, reply)
	conn.unanswered.remove(call, &s.spareCalls)
	return true
}

// Flawed comes before FromOutside is given a reply that the rules can't read. That may be a gateway's error, though it has a ref.
func (s *Shim) Flawed(number uint64, id string) {
	if _, call := s.find(number, id); call != nil {
		call.flawed = true
	}
}

// takeAnswer is for one that the connection owed.
func (conn *connection) takeAnswer(call *sentCall, answer *wire.Reply) {
	if callid.IsMark(answer.Call) {
		call.stream.takeMark(answer.Call)
		return
	}
	if call.askedAbout() {
		conn.instance.grade(conn, answer)
		conn.answerChallenges(call, answer.Body)
	}
	switch void := len(answer.Body) == 0; {
	case call.isQuiz && !passes(answer):
	case call.isQuiz:
		conn.passed.set(answer.Call, conn.instance.shim.now)
		call.stream.reportQuiz(answer.Call, answer.Body)
	case void:
		conn.takeVoid(call)
	default:
		call.stream.reportAnswer(call, answer, conn.address)
	}
}

// report tells the cell of a reply under its call's whole id.
func (st *stream) report(reply *wire.Reply) {
	named := &wire.Reply{
		Call: reply.Call, Body: reply.Body, Unasked: reply.Unasked, Address: reply.Address, Instance: st.instance.ID,
		Proven: reply.Proven, FailedQuiz: reply.FailedQuiz,
	}
	st.cell.outbox.add(&wire.Command{Kind: &wire.Command_Reply{Reply: named}})
}

func (st *stream) reportBad(bad *wire.BadReply) {
	bad.Instance = st.instance.ID
	st.cell.outbox.add(&wire.Command{Kind: &wire.Command_BadReply{BadReply: bad}})
}

// originOf returns the cell that a call's id names.
func originOf(call string) string {
	origin, _, _ := strings.Cut(call, ":")
	return origin
}

// systemOf returns the system that a call's id names, or "" if the id is cut short.
func systemOf(call string) string {
	parts := strings.Split(call, ":")
	if len(parts) < 6 {
		return ""
	}
	system, _, _ := strings.Cut(parts[4], ".")
	return system
}

// takeUnasked reports a reply that its connection did not owe. It may prove that a call
// was performed twice, or after it was called void, and only the cell can tell. An id that
// is not of this system proves nothing, and a cell would take it for a thief's.
func (conn *connection) takeUnasked(reply *wire.Reply) (expected bool) {
	in, s, origin := conn.instance, conn.instance.shim, originOf(reply.Call)
	concerned := slices.DeleteFunc(slices.Clone(in.streams), func(st *stream) bool {
		return s.Cells[st.cell.index] != origin && !slices.Contains(conn.senders, sender{origin, st})
	})
	ours := systemOf(reply.Call) == s.System && len(concerned) > 0
	if ours && len(reply.Body) > 0 && in.outside.unasked < maxUnasked {
		in.outside.unasked++
		for _, st := range concerned {
			st.report(&wire.Reply{Call: reply.Call, Body: reply.Body, Unasked: true})
		}
	}
	if expected = conn.askedTwice > 0; expected {
		conn.askedTwice--
		in.questions.backlog.noteWork(s.now)
	}
	return expected
}

// BadReply takes the news of a reply that was too long or malformed, and that may name
// no call. It shows that the connection works. A good reply may still follow.
func (s *Shim) BadReply(number uint64, bad *wire.BadReply) {
	conn, call := s.find(number, bad.Call)
	if conn == nil {
		return
	}
	conn.instance.watch()
	if conn.unheard = 0; bad.Call == "" {
		conn.garbledAt = s.now
	}
	if callid.IsMark(bad.Call) {
		return
	}
	if call != nil {
		conn.answerChallenges(call, nil)
	}
	if call != nil && call.isQuiz {
		call.stream.reportQuiz(bad.Call, bad.Abridged)
		return
	}
	if call != nil && !call.repliedBadly {
		call.repliedBadly = true
		conn.instance.questions.suspects.set(bad.Call, s.now)
		call.stream.reportBad(bad)
	} else if len(bad.Abridged) > 0 {
		conn.takeUnasked(&wire.Reply{Call: bad.Call, Body: bad.Abridged})
	}
}

// find returns a connection, unless it has ended, and the call if it is unanswered there.
func (s *Shim) find(number uint64, id string) (conn *connection, call *sentCall) {
	if conn = s.sockets.open[number]; conn != nil {
		call = conn.unanswered.find(id)
	}
	return conn, call
}
