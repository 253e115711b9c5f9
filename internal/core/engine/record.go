package engine

import (
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// end turns a decided task into a record.
func (e *Engine) end(task liveTask) {
	e.assert(task.isDecided() && !task.HoldsClaims, "a task ends only once it is decided and holds nothing")
	task.Resumed = 0
	task.markEnded()
	e.ends.Add(task.tenantName(), task.result(), task.text(task.outcome.reason))
	e.ended = append(e.ended, Ended{task.number, task.file()})
	e.remove(task)
}

// remove takes a task that holds nothing out of flight.
func (e *Engine) remove(task liveTask) {
	e.tasks.remove(task)
	e.unwake(task) // In a halt it would still be queued when its memory goes to another task.
}

// file puts a record in the next slot, where it takes its id from whatever had that. It returns the record encoded.
func (e *Engine) file(record *wire.Task, plan *planning.Plan) []byte {
	e.scratch = wire.Append(e.scratch[:0], record, record.SizeVT())
	return e.fileEncoded(record, plan, e.scratch)
}

// file does the same for a task in flight. Unless that has rare parts, these are all the fields that filing looks at.
func (t liveTask) file() []byte {
	e := t.engine
	record := &wire.Task{
		Cell: *e.names.At(t.cell), Tenant: t.tenantName(), Id: t.id(), Position: t.Position,
		AdmittedMs: t.AdmittedMs, EndedMs: t.EndedMs, Result: t.result(),
	}
	if t.hasRare {
		record = t.saved()
	}
	e.scratch = t.appendTo(e.scratch[:0])
	return e.fileEncoded(record, new(t.filingPlan()), e.scratch)
}

// filingPlan has as much of the task's Plan as it takes to file or to park it.
func (t liveTask) filingPlan() planning.Plan {
	return planning.Plan{Unknown: t.unplanned, DatedNS: t.datedNS, Subject: t.subject()}
}

func (e *Engine) fileEncoded(record *wire.Task, plan *planning.Plan, encoded []byte) []byte {
	filed := e.records.File(record, plan, encoded)
	if record.Overriding != nil {
		e.keepFirst(record)
	}
	return filed
}

// programOf is for a task that was admitted, perhaps by another build. If these rules can't plan
// it, that must harm no other task.
func programOf(rules Rules, task *wire.Task) Program {
	program, _ := rulesAt(rules, task.Version).Start(task.Request)
	return program
}

// PlannerOf gives the plan of a stored task to those that know no rules.
func PlannerOf(rules Rules) func(*wire.Task) *planning.Plan {
	return func(task *wire.Task) *planning.Plan { return programOf(rules, task).Plan() }
}
