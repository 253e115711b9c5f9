package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/fair"
	"larchfield.example/unidose/internal/core/invariant"
	"larchfield.example/unidose/internal/core/wire"
)

// crowdMemory is how long a cell counts as crowded after it has refused a task for want of room.
const crowdMemory = time.Second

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
	// called in each Job until it returns true. It must not change the engine.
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

	admission uint64
	// at is its place in the log.
	at place
	// mayWait says that a read has a place among those that wait for a task.
	mayWait bool

	watching, reading, hurried, cancelled, answered, created bool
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
	// untried says that one of those reads has been in no job.
	untried      bool
	crowdedUntil time.Duration
}

// Submit takes a request. The shell bounds how many have been submitted and not yet dequeued.
func (r *Replica) Submit(request *Request) {
	admit := request.Command.GetAdmit()
	if !r.serving() || r.election.leaving {
		r.turnAway(request, Answer{Unavailable: true})
	} else if admit == nil {
		r.proposer.unsent = append(r.proposer.unsent, item{request: request})
	} else if r.engineIsOut() && r.now < r.clients.crowdedUntil {
		r.WithEngine(func() { r.Submit(request) })
	} else if cause := r.fullFor(admit); cause != "" {
		r.turnAway(request, Answer{Refusal: engine.Overloaded, Why: cause})
	} else {
		r.controller.held = append(r.controller.held, heldTask{request, r.now})
		r.fillWindow()
	}
}

// fullFor keeps all five replicas from logging and applying each resend, only to refuse it. That is
// only thrift, so a task waits for the engine to say so only if one has been refused lately.
func (r *Replica) fullFor(admit *wire.Admit) (cause string) {
	if r.engineIsOut() {
		return ""
	}
	return r.engine.FullFor(admit)
}

// Cancel answers a request with what is known by now, if it has no answer yet. For one that is in the log
// that takes the engine. An Admit that is cancelled again, while the engine is still out, goes without its record.
func (r *Replica) Cancel(request *Request) {
	switch {
	case request.answered:
	case !r.engineIsOut(), !request.watching && !request.reading:
		r.giveUp(request)
	case !request.cancelled:
		request.cancelled = true
		r.WithEngine(func() { r.Cancel(request) })
	case request.watching:
		r.giveUp(request)
	}
}

func (r *Replica) giveUp(request *Request) {
	c := &r.clients
	answer := Answer{Request: request, Unavailable: true}
	is := func(other *Request) bool { return other == request }
	switch {
	case request.watching:
		answer = r.answerSoFar(request)
		if c.watching[request.admission] = slices.DeleteFunc(c.watching[request.admission], is); len(c.watching[request.admission]) == 0 {
			delete(c.watching, request.admission)
		}
	case request.reading:
		c.reading = slices.DeleteFunc(c.reading, is)
	}
	r.answer(answer)
}

// answerSoFar is for an Admit whose task has not been seen to end.
func (r *Replica) answerSoFar(request *Request) Answer {
	var record []byte
	switch admit := request.Command.GetAdmit(); {
	case r.engineIsOut(), !r.trust.trusted:
	case r.view.halt != "":
		return Answer{Request: request, Refusal: engine.Halted}
	case request.at.incarnation == r.engine.Incarnation(): // A replay can discard the task, or put another under its id.
		record = r.engine.Record(admit.Tenant, admit.Id)
	}
	return Answer{Request: request, Record: record, Unavailable: record == nil}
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
	if request.mayWait {
		r.clients.readers.Release(request.Share())
	}
	if answer.Refusal == engine.Halted {
		answer.Why = r.view.halt
	} else if answer.Refusal == engine.Overloaded {
		r.clients.crowdedUntil = r.now + crowdMemory
	}
	request.answered, answer.Created = true, request.created
	r.effects.Answers = append(r.effects.Answers, answer)
}

// proceed answers a request whose entry has just been applied, or makes it wait for a
// task.
func (r *Replica) proceed(request *Request, receipt engine.Receipt, at place) {
	c := &r.clients
	request.at = at
	switch {
	case request.answered:
	case request.Read != nil:
		r.beginRead(request)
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

func (r *Replica) cancelAll() {
	c := &r.clients
	r.abandonProposals()
	waiting := slices.Clone(c.reading)
	for _, admission := range slices.Sorted(maps.Keys(c.watching)) {
		waiting = append(waiting, c.watching[admission]...)
	}
	for _, request := range waiting {
		if !request.cancelled {
			r.Cancel(request)
		}
	}
}
