package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// The states of a task that has not ended.
const (
	pending = "pending"
	inDoubt = "in_doubt"
)

// A record is a task as a client is shown it.
type record struct {
	*wire.Task
	State string
}

func (w *world) decodeRecord(encoded []byte) *record {
	r := &record{&wire.Task{}, pending}
	if err := r.UnmarshalVT(encoded); err != nil {
		w.fail("decoding a record: %v", err)
	}
	if w.withAllCalls(r.Task); r.EndedMs != 0 {
		r.State = r.Result
	} else if slices.ContainsFunc(r.Calls, func(call *wire.Call) bool { return call.Binding.GetInDoubt() }) {
		r.State = inDoubt
	}
	return r
}

func (r *record) succeeded() bool {
	return r.EndedMs != 0 && r.State != engine.Failed && r.State != engine.Rejected
}

func (r *record) String() string {
	return fmt.Sprintf("%s at position %d of cell %s, reason %q, notes {%s}", r.State, r.Position, r.Cell, r.Reason, r.Notes)
}

// collectRecords takes those that the replica is the first to have. They may expire
// before any client has seen them.
func (c *cell) collectRecords(r *replicaNode) {
	e := r.engine()
	for !c.forgetful && !r.tampered && c.exported < e.LastSlot() {
		export := e.View(r.disk).Ended(c.exported)
		c.missedRecords = c.missedRecords || export.Expired > c.exported
		if export.Through == c.exported {
			return
		}
		c.records, c.exported = append(c.records, export.Records...), export.Through
	}
}

// A task is a job in flight, as one replica has it.
type task struct {
	*wire.Task
	job *job
}

// tasksInFlight lists a cell's in position order.
func (w *world) tasksInFlight(c *cell, e *engine.Engine) []task {
	return w.tasksOf(c, e, func(j *job) bool { return !j.final })
}

// droppedInFlight lists those that the cell still runs, though their clients have dropped them,
// or have had one sending refused as too early while another was on its way.
func (w *world) droppedInFlight(c *cell, e *engine.Engine) []task {
	return w.tasksOf(c, e, func(j *job) bool { return j.dropped || j.refused })
}

func (w *world) tasksOf(c *cell, e *engine.Engine, wanted func(*job) bool) (tasks []task) {
	for _, j := range w.jobs {
		record := &wire.Task{}
		if wanted(j) && record.UnmarshalVT(e.Record(j.Tenant, j.ID)) == nil && record.Cell == c.name && record.Result == "" && w.matches(j, record) {
			tasks = append(tasks, task{w.withAllCalls(record), j})
		}
	}
	slices.SortStableFunc(tasks, func(a, b task) int { return cmp.Compare(a.Position, b.Position) })
	return tasks
}

// matches tells a job from a rival under the same id.
func (w *world) matches(j *job, record *wire.Task) bool {
	if bytes.Equal(j.Stored, record.Request) {
		return true
	}
	admitted, err := w.load.App.Rules.Start(record.Request)
	return err == nil && admitted.Same(j.program)
}

// calls lists those that the rules may make, in the order of every task's Calls.
func (w *world) calls() []engine.CallSpec { return w.load.App.Rules.Calls() }

// withAllCalls gives a task of an older version the calls that it will never make.
func (w *world) withAllCalls(task *wire.Task) *wire.Task {
	for len(task.Calls) < len(w.calls()) {
		task.Calls = append(task.Calls, &wire.Call{})
	}
	return task
}

// callOf returns the index of the call that an attempt's id names.
func (w *world) callOf(attempt string) int {
	index, _ := engine.FindCall(w.load.App.Rules, callid.Name(attempt))
	return index
}

// decisive returns the index of the workload's decisive call, if it has one.
func (w *world) decisive() (index int, known bool) {
	return engine.FindCall(w.load.App.Rules, w.load.Decisive)
}

func (w *world) decisiveSystem() *system { return w.system(callid.System(w.load.Decisive)) }

// attemptID is that of the task's latest attempt at a call.
func (w *world) attemptID(task *wire.Task, call int) string {
	return engine.AttemptID(task, w.calls()[call].Name, task.Calls[call].Voids+1)
}

// canFail reports whether only harmless calls of the task have gone out, and it is no fact.
func (w *world) canFail(task *wire.Task) bool {
	for i, spec := range w.calls() {
		if !spec.Harmless && made(task.Calls[i]) {
			return false
		}
	}
	return !callid.IsFact(task.Id)
}

func made(call *wire.Call) bool {
	return call.Stage == wire.Call_BOUND || call.Stage == wire.Call_ANSWERED
}

func unfinished(call *wire.Call) bool {
	return call.Stage != wire.Call_DROPPED && call.Stage != wire.Call_ANSWERED
}
