package shim

import (
	"maps"
	"math/bits"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// Where calls share a socket, one answer that never ends holds up all the others. So a question
// whose answer is suspect goes on a connection of its own, which is closed after one
// answer, or as a rule a call's time. What comes there says nothing of the calls' connection, which may be dead.

const (
	// maxAsking bounds those connections to one instance, and maxAllAsking to all.
	maxAsking, maxAllAsking = 16, 512
	// maxUnheardTries is the most tries apart between two with the calls.
	maxUnheardTries = 16
)

// Question asks an instance to settle a call.
type Question struct {
	Instance uint64
	Call     string
}

// questions are those that are asked apart, each only once at a time.
type questions struct {
	// askers has each that waits or is out, and quizzes counts those that are the shim's own.
	askers  map[string]*asker
	quizzes int
	waiting []string
	// unheard counts each one's tries that got not a byte. returning has those that go with the calls next.
	unheard   map[string]int
	returning []string
	// suspects has the calls that this shim has asked about, or had a bad reply to, with no answer since, and
	// when that last happened. The cell suspects more, for it can't know which of its questions were lost on the way here.
	suspects times
	backlog  backlog
}

// An asker is what a question apart is asked for.
type asker struct {
	stream  *stream
	address uint64
	// These are as in a sentCall.
	isQuiz  bool
	quizzes string
	try     try
	// recalls counts its earlier tries.
	recalls int
}

// forget follows the last try of a question.
func (q *questions) forget(call string) {
	if q.askers[call].isQuiz {
		q.quizzes--
	}
	delete(q.askers, call)
}

func (q *questions) atRest() bool { return len(q.askers)+len(q.suspects)+len(q.backlog.deferred) == 0 }

// clear follows a call's answer.
func (q *questions) clear(call string) {
	delete(q.unheard, call)
	delete(q.suspects, call)
	delete(q.backlog.deferred, call)
}

// withdraw keeps the questions from an address that the cell did not mean them for, where a stranger
// would call them void. Those that are out count as first tries, after which none goes with the calls.
func (q *questions) withdraw() {
	for _, call := range slices.Concat(q.waiting, q.returning) {
		q.forget(call)
	}
	q.waiting, q.returning = nil, nil
	clear(q.unheard)
	clear(q.backlog.deferred)
	for _, call := range slices.Sorted(maps.Keys(q.askers)) {
		q.askers[call].recalls = maxRecalls
	}
}

// couldStopCalls reports whether a question that the cell suspects must be kept from the calls. Where each has a
// socket to itself, that is so once it has hung on an old one: it could take the last of every set.
func (in *instance) couldStopCalls(id string) bool {
	if in.Sockets == 0 {
		return in.questions.suspects.has(id)
	}
	return slices.ContainsFunc(in.kept(), func(conn *connection) bool {
		call := conn.unanswered.find(id)
		return call != nil && call.questions > 0
	})
}

func (in *instance) askApart(st *stream, question *batch.Vote) {
	asker := in.queueApart(question.Call)
	asker.stream, asker.quizzes = st, strings.Clone(question.Quizzes)
	asker.try.repeat()
	in.questions.suspects.set(question.Call, in.shim.now)
}

func (in *instance) quizApart(st *stream, quiz *batch.Vote) {
	if asker := in.queueApart(quiz.Call); asker.stream == nil {
		asker.stream, asker.isQuiz, asker.quizzes = st, true, quiz.Quizzes
		in.questions.quizzes++
	}
}

// queueApart adds no question if one about that call waits or is out.
func (in *instance) queueApart(call string) *asker {
	q := &in.questions
	if q.askers == nil {
		q.askers, q.unheard = map[string]*asker{}, map[string]int{}
	}
	if q.askers[call] == nil {
		call = strings.Clone(call)
		q.askers[call], q.waiting = &asker{address: in.Address}, append(q.waiting, call)
	}
	return q.askers[call]
}

func (in *instance) ask() {
	s, q := in.shim, &in.questions
	for _, call := range q.returning {
		if asker := q.askers[call]; in.outside.current != nil {
			in.write(asker.stream, &batch.Vote{Call: call, Quizzes: asker.quizzes}, ticket{})
		}
		q.forget(call)
	}
	q.returning = nil
	share := min(max(maxAllAsking/(s.sockets.troubled+1), 1), maxAsking)
	for len(q.waiting) > 0 && len(q.askers)-len(q.waiting) < share && s.sockets.asking < maxAllAsking {
		q.askers[q.waiting[0]].try = try{tryOut, s.now}
		s.effects.Ask, q.waiting = append(s.effects.Ask, Question{in.ID, q.waiting[0]}), q.waiting[1:]
		s.sockets.asking++
	}
}

// Wording returns what an Ask is to send.
func (s *Shim) Wording(asked Question) *batch.Vote {
	if asker := s.roster.byID[asked.Instance].questions.askers[asked.Call]; asker.isQuiz && asker.quizzes != "" {
		return &batch.Vote{Call: asked.Call, Quizzes: asker.quizzes, Repeat: true}
	}
	return &batch.Vote{Call: asked.Call}
}

// Repeated takes the news that an Ask has had its void, and has put its quiz. That gets a try's whole time.
func (s *Shim) Repeated(asked Question) {
	in := s.roster.byID[asked.Instance]
	t := &in.questions.askers[asked.Call].try
	in.noteAnswer(t.beganAt, t.beganAt)
	t.beganAt = s.now
	for _, void := range in.voids {
		if void.awaits(nil, asked.Call) {
			void.heardAt, void.putAt = s.now, s.now
		}
	}
}

func (s *Shim) endAsk(asked Question) (*instance, *asker) {
	in := s.roster.byID[asked.Instance]
	s.sockets.asking--
	in.stir()
	return in, in.questions.askers[asked.Call]
}

// Unheard ends an Ask to which not a byte came. The system may serve only one connection, or
// be slower than a call's time, and so can answer only with the calls. But the question may also
// be one that stops any connection, so it goes there ever more rarely.
func (s *Shim) Unheard(asked Question) {
	in, asker := s.endAsk(asked)
	q, call := &in.questions, asked.Call
	if asker.isQuiz {
		q.forget(call)
		in.quizWithCalls(call)
		return
	}
	if q.renew(call) {
		return
	}
	in.suspectOldConnection()
	q.unheard[call]++
	if tries := q.unheard[call]; tries%maxUnheardTries == 0 || tries > 1 && bits.OnesCount(uint(tries)) == 1 {
		q.returning = append(q.returning, call)
	} else {
		q.forget(call)
	}
}

// Proved takes an unasked reply that came in the course of an Ask, and does not end it.
func (s *Shim) Proved(asked Question, proof *wire.Reply) {
	if asker := s.roster.byID[asked.Instance].questions.askers[asked.Call]; asker.isQuiz {
		asker.stream.reportQuiz(proof.Call, proof.Body)
	} else {
		asker.stream.report(proof)
	}
}

// Answered ends an Ask, with a reply or a void, with a bad reply, or with bytes that were neither.
func (s *Shim) Answered(asked Question, reply *wire.Reply, bad *wire.BadReply) {
	if reply == nil && bad == nil && s.isRecalled(asked) {
		s.Unheard(asked) // The rest of its answer may have been on its way.
		return
	}
	in, asker := s.endAsk(asked)
	in.questions.forget(asked.Call)
	delete(in.questions.unheard, asked.Call)
	if reply != nil {
		in.questions.clear(asked.Call)
		in.noteAnswer(asker.try.beganAt, asker.try.beganAt)
		in.outside.blocking = blocking{}
		in.takeAnswerApart(asker, reply)
	} else if asker.isQuiz {
		asker.stream.reportQuiz(asked.Call, bad.GetAbridged())
		in.quizWithCalls(asked.Call)
	} else if bad != nil {
		asker.stream.reportBad(bad)
	}
}

func (in *instance) takeAnswerApart(asker *asker, answer *wire.Reply) {
	switch {
	case asker.isQuiz:
		in.grade(nil, answer)
		asker.stream.reportQuiz(answer.Call, answer.Body)
	case len(answer.Body) == 0:
		in.takeVoidApart(asker, strings.Clone(answer.Call))
	default:
		asker.stream.report(answer)
	}
}
