package replica

import (
	"cmp"
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/fair"
	"larchfield.example/unidose/internal/core/invariant"
	"larchfield.example/unidose/internal/core/wire"
)

// maxReading bounds the reads that wait for a task, which are tried again after
// every entry. One reader gets half of it.
const maxReading = 2048

// Request is what a client asks of a replica. It has a Command or a Read, and gets
// exactly one Answer. Both pass through the log, which is why both respect real time.
type Request struct {
	// Tenant is the one whose tasks it is about. The request counts against that tenant's
	// share of each limit.
	Tenant string
	// Reader, if set, names who is asking, and the request counts against that name's share
	// instead. So a flood of reads gets only its sender refused, and not the tenant.
	Reader string
	// Command is applied at most once. An Admit is answered when its task ends.
	Command *wire.Command
	// Read is given the position of the last task ahead of the request, and is
	// called after each entry until it returns true. It must not change the engine.
	Read func(e *engine.Engine, position uint64) (done bool)
	// Scan is for a read that is too long for the loop. The core never sees such a
	// request until ReadNow: its shell calls Read, if there is one, just once, and then
	// Scan on another goroutine, with the stored state of that same moment.
	Scan func(*engine.View)
	// By names the token that a Read or a Scan is for. A Command names its own.
	By string
	// OwnedOnly refuses the Read, as an Admit would be, unless the cell owns Tenant.
	OwnedOnly bool
	// EvenHalted lets the Read of a halted cell be answered. It must show no record and no
	// stored value, which may be out of date.
	EvenHalted bool
	// InReplay lets it be answered while a fenced cell replays the action logs.
	InReplay bool
	// AnswerTo is where the shell should deliver the answer. The core never looks at it.
	AnswerTo any

	admission, position, incarnation              uint64
	watching, reading, hurried, answered, created bool
}

// Share names whose part of each limit the request takes.
func (r *Request) Share() string { return cmp.Or(r.Reader, r.Tenant) }

// Answer ends a request.
type Answer struct {
	Request *Request
	// Unavailable says that the replica can't tell: a Command may yet take effect.
	Unavailable bool
	Refusal     engine.Refusal
	// Record is an Admit's task, an encoded wire.Task. If the request was
	// cancelled, the task may not have ended.
	Record []byte
	// Created says that this request admitted the task.
	Created bool
	// Incidents counts those of a task that had ended before the request came.
	Incidents int
	// Cell is the one to ask, after engine.Elsewhere.
	Cell string
	// Why explains engine.Halted and engine.Declined, and is the cause of engine.Overloaded.
	Why string
}

type clients struct {
	// readers counts the reads that wait for a task.
	readers fair.Share
	// watching has the requests that wait for the task with each admission number to end.
	watching map[uint64][]*Request
	reading  []*Request
}

// Submit takes a request. The shell bounds how many have been submitted and not yet dequeued.
func (r *Replica) Submit(request *Request) {
	admit := request.Command.GetAdmit()
	if !r.serving() || r.election.leaving {
		r.turnAway(request, Answer{Unavailable: true})
	} else if admit == nil {
		r.proposer.unsent = append(r.proposer.unsent, item{request: request})
	} else if cause := r.engine.FullFor(admit); cause != "" {
		// Otherwise all five replicas would log and apply each resend, only to refuse it.
		r.turnAway(request, Answer{Refusal: engine.Overloaded, Why: cause})
	} else {
		r.controller.held = append(r.controller.held, heldTask{request, r.now})
		r.fillWindow()
	}
}

// Cancel answers a request with what is known by now, if it has no answer yet.
func (r *Replica) Cancel(request *Request) {
	c := &r.clients
	answer := Answer{Request: request, Unavailable: true}
	is := func(other *Request) bool { return other == request }
	switch {
	case request.answered:
		return
	case request.watching:
		admit := request.Command.GetAdmit()
		if r.engine.Halt() != "" {
			answer = Answer{Request: request, Refusal: engine.Halted}
		} else if request.incarnation == r.engine.Incarnation() { // A replay can discard the task, or put another under its id.
			answer.Record = r.engine.Record(admit.Tenant, admit.Id)
			answer.Unavailable = answer.Record == nil
		}
		if c.watching[request.admission] = slices.DeleteFunc(c.watching[request.admission], is); len(c.watching[request.admission]) == 0 {
			delete(c.watching, request.admission)
		}
	case request.reading:
		c.reading = slices.DeleteFunc(c.reading, is)
	}
	r.answer(answer)
}

// Hurry answers a client that has waited as long as it meant to. Unlike Cancel, it first
// lets a request that is on its way into the log get there, so that the answer can
// include the task's record.
func (r *Replica) Hurry(request *Request) {
	request.hurried = true
	if request.watching || request.reading {
		r.Cancel(request)
	}
}

func (r *Replica) answer(answer Answer) {
	request := answer.Request
	invariant.Assert(!request.answered, "a request is answered once")
	if request.reading {
		r.clients.readers.Release(request.Share())
	}
	if answer.Refusal == engine.Halted {
		answer.Why = r.engine.Halt()
	}
	request.answered, answer.Created = true, request.created
	r.effects.Answers = append(r.effects.Answers, answer)
}

// proceed answers a request whose entry has just been applied, or makes it wait for a
// task.
func (r *Replica) proceed(request *Request, receipt engine.Receipt) {
	c := &r.clients
	request.position, request.incarnation = r.engine.LastPosition(), r.engine.Incarnation()
	switch {
	case request.answered:
	case request.Read != nil && !c.readers.Room(request.Share(), maxReading):
		// There is no room for it to wait, but most reads need not, so it gets one try.
		if !r.tryRead(request) {
			r.answer(Answer{Request: request, Unavailable: true})
		}
	case request.Read != nil:
		request.reading = true
		c.reading = append(c.reading, request)
		c.readers.Take(request.Share())
	case receipt.Admission != 0:
		request.admission, request.watching, request.created = receipt.Admission, true, receipt.Created
		c.watching[request.admission] = append(c.watching[request.admission], request)
		if request.hurried {
			r.Cancel(request)
		}
	case receipt.Refusal == engine.TimeInDoubt, (receipt.Refusal == engine.TooNew || receipt.Refusal == engine.NotDue) && r.mayBePast(receipt.TimelyUS):
		// The cell's time lags, as it does after a pause. A refusal would be final.
		r.answer(Answer{Request: request, Unavailable: true})
	default:
		r.answer(Answer{Request: request, Refusal: receipt.Refusal, Record: receipt.Record, Incidents: receipt.Incidents, Cell: receipt.Owner, Why: receipt.Why})
	}
}

func (r *Replica) answerWatchers(ended engine.Ended) {
	for _, request := range r.clients.watching[ended.Admission] {
		r.answer(Answer{Request: request, Record: ended.Record})
	}
	delete(r.clients.watching, ended.Admission)
}

func (r *Replica) retryReads() {
	r.clients.reading = slices.DeleteFunc(r.clients.reading, r.tryRead)
}

func (r *Replica) tryRead(request *Request) (answered bool) {
	// A fence can be lifted among the entries that are applied before a read is tried. Its
	// position is then from before the tasks that the replay brought back.
	answer, done := Answer{Request: request, Unavailable: true}, true
	if request.incarnation == r.engine.Incarnation() {
		answer, done = r.read(request, request.position)
	}
	if done {
		r.answer(answer)
	}
	return done
}

// ReadNow answers a read at once, without the log. That respects real time only if
// another read, made after this one began, has already been answered.
func (r *Replica) ReadNow(request *Request) Answer {
	answer, done := r.read(request, r.engine.LastPosition())
	answer.Unavailable = !done
	if answer.Refusal == engine.Halted {
		answer.Why = r.engine.Halt()
	}
	return answer
}

// read checks who owns the tenant now, and not when the request entered the log. The
// tenant may have moved since, and its new cell may already have acknowledged a task.
func (r *Replica) read(request *Request, position uint64) (answer Answer, done bool) {
	answer = Answer{Request: request}
	if r.engine.Bars(request.By) {
		answer.Refusal = engine.Barred
	} else if request.OwnedOnly {
		answer.Refusal, answer.Cell = r.engine.Serves(request.Tenant), r.engine.Owner(request.Tenant)
	}
	if r.engine.Halt() != "" && !request.EvenHalted && !(request.InReplay && r.engine.Replaying()) {
		answer.Refusal = engine.Halted
	}
	if answer.Refusal != engine.Accepted || request.Read == nil {
		return answer, true
	}
	return answer, request.Read(r.engine, r.engine.ReadPosition(request.Tenant, position))
}

func (r *Replica) cancelAll() {
	c := &r.clients
	r.abandonProposals()
	waiting := slices.Clone(c.reading)
	for _, admission := range slices.Sorted(maps.Keys(c.watching)) {
		waiting = append(waiting, c.watching[admission]...)
	}
	for _, request := range waiting {
		r.Cancel(request)
	}
}
