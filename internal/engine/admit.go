package engine

import (
	"time"

	"unidose/internal/wire"
)

// Receipt is the engine's answer to one command.
type Receipt struct {
	Refusal Refusal
	// For an Admit that was not refused: the position of the task if it is in
	// flight, or else its record, an encoded wire.Task.
	Position uint64
	Record   []byte
	// Created is set for the one Admit that made the task, and not for a resend.
	Created bool
	// Owner is the cell to ask, after Elsewhere.
	Owner string
	// TimelyUS is when the request will stop being TooNew.
	TimelyUS int64
}

// Refusal says why a command changed nothing.
type Refusal uint8

const (
	Accepted Refusal = iota
	// Malformed: the rules don't understand the request or the reply.
	Malformed
	// Taken: the id belongs to a different request.
	Taken
	TooOld
	TooNew
	// Overloaded: the cell, the group's share of it, or one of the lanes is full.
	Overloaded
	NotInDoubt
	// Elsewhere: another cell owns the group.
	Elsewhere
	// Moving: the group is between two cells, for a moment.
	Moving
	// OutOfStep: the move is not at the stage for that step.
	OutOfStep
)

const (
	// maxSubjectLane is small because leaving that lane wakes all who are in it.
	maxSubjectLane = 256
	// maxSteppedLane is for a lane whose calls go one at a time. The last in it
	// is still answered well within the deadline.
	maxSteppedLane   = 64
	maxPipelinedLane = 2048
)

func (e *Engine) admit(admit *wire.Admit) Receipt {
	if refusal := e.Serves(admit.Group); refusal != Accepted {
		return Receipt{Refusal: refusal, Owner: e.Owner(admit.Group)}
	}
	program, err := e.rules.Start(admit.Request)
	if err != nil {
		return Receipt{Refusal: Malformed}
	}
	if receipt, known := e.resend(admit, program); known {
		return receipt
	}
	if e.stage(admit.Group) == wire.Move_FROZEN {
		return Receipt{Refusal: Moving}
	}
	plan := program.Plan()
	if refusal := e.checkDate(admit.Group, plan.DatedNS); refusal != Accepted {
		return Receipt{Refusal: refusal, TimelyUS: plan.DatedNS/1000 - e.state.Settings.GetAheadMs()*1000}
	}
	if !e.share.Room(admit.Group, int(e.state.Settings.GetMaxInFlight())) || e.anyLaneFull(admit.Group, plan) {
		return Receipt{Refusal: Overloaded}
	}

	e.state.LastPosition++
	saved := &wire.Task{
		Cell: e.cell, Position: e.state.LastPosition, Moves: e.Moves(admit.Group),
		Group: admit.Group, Id: admit.Id, Request: admit.Request,
		AdmittedMs: e.state.NowMs, StampUs: e.stampUS,
		HoldsSubject: true, Calls: make([]*wire.Call, len(e.systems)),
	}
	calls := make([]wire.Call, len(e.systems))
	for i := range calls {
		calls[i].Stage = wire.Call_PLANNED
		saved.Calls[i] = &calls[i]
	}
	e.enter(saved, program, plan)
	return Receipt{Position: saved.Position, Created: true}
}

// resend answers a request whose id is already in use.
func (e *Engine) resend(admit *wire.Admit, program Program) (receipt Receipt, known bool) {
	var first Program
	if task := e.byName[taskName{admit.Group, admit.Id}]; task != nil {
		first, receipt.Position = task.program, task.Position
	} else if receipt.Record = e.storedRecord(admit.Group, admit.Id); receipt.Record != nil {
		_, first = e.decodeRecord(receipt.Record)
	} else {
		return Receipt{}, false
	}
	if first == nil || !first.Same(program) {
		return Receipt{Refusal: Taken}, true
	}
	return receipt, true
}

// checkDate is what makes it safe to forget a record: by then a resend is too
// old. The second bound holds even if the window has since been widened.
func (e *Engine) checkDate(group string, datedNS int64) Refusal {
	const nsPerMS = int64(time.Millisecond)
	state, settings := e.state, e.state.Settings
	switch {
	case datedNS < (state.NowMs-settings.GetWindowMs())*nsPerMS,
		datedNS <= (e.forgottenMS(group)+settings.GetAheadMs())*nsPerMS:
		return TooOld
	case datedNS > (state.NowMs+settings.GetAheadMs())*nsPerMS:
		return TooNew
	}
	return Accepted
}

func (e *Engine) anyLaneFull(group string, plan Plan) bool {
	if e.lanes[subjectLane(group, plan.Subject)].length() >= maxSubjectLane {
		return true
	}
	for _, system := range e.systems {
		name, ok := e.callLane(system, group, plan)
		if !ok {
			continue
		}
		length := e.lanes[name].length()
		stepped := system.Number > 0 && !system.Ordered
		if stepped && length >= maxSteppedLane || !e.state.Settings.Total && length >= maxPipelinedLane {
			return true
		}
	}
	return false
}

// enter puts a new or restored task in flight. Tasks enter in position order,
// which is therefore the order of every lane.
func (e *Engine) enter(saved *wire.Task, program Program, plan Plan) {
	task := &Task{Task: saved, engine: e, program: program, tag: plan.Tag, calls: make([]call, len(e.systems))}
	e.tasks.Load(task.Position, task)
	e.byName[taskName{task.Group, task.Id}] = task
	e.share.Take(task.Group)

	if task.HoldsSubject {
		e.join(subjectLane(task.Group, plan.Subject), &task.subject, task, nil)
	}
	for i, system := range e.systems {
		call := &task.calls[i]
		call.Call, call.task, call.system = saved.Calls[i], task, system
		if name, ok := e.callLane(system, task.Group, plan); ok && call.unfinished() {
			e.join(name, &call.claim, task, call)
		}
		call.count(+1)
	}
	e.wake(task)
}
