package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// One door may say more of a request than another can, such as whose id it bears. Two requests
// that differ only in that would both pass for the resend of one that said nothing. So a task
// keeps the first resend that comes through each other door, and later ones are held to it.

// resend answers a request whose id is already in use.
func (e *Engine) resend(admit *wire.Admit, key taskKey, running liveTask, at stored, program Program) (receipt Receipt, known bool) {
	var task *wire.Task
	var first Program
	if running.exists() {
		task, receipt.Admission = running.sendings(), running.number
		first = programOf(e.rules, task)
	} else if receipt.Record = e.currentRecordAt(admit.Tenant, at); receipt.Record != nil {
		task, first = e.decodeRecord(receipt.Record)
		receipt.Incidents = len(e.IncidentsOf(admit.Tenant, admit.Id))
	} else {
		return Receipt{}, false
	}
	same, newDoor := compareSendings(e.rules, task, first, admit.Door, program)
	switch {
	case !same:
		return Receipt{Refusal: Taken}, true
	case !newDoor:
		return receipt, true
	case !running.exists() && e.moveWouldMiss(task):
		return Receipt{Refusal: Moving}, true
	}
	request := program.Date(task.AdmittedMs) // It will stand where a first sending does.
	if len(request) == 0 {
		request = slices.Clone(admit.Request)
	}
	task.Resends = append(task.Resends, &wire.Sending{Door: e.keepName(admit.Door), Request: request})
	if running.exists() {
		running.ownRare().Resends = task.Resends
	} else {
		e.refile(key, task, first)
	}
	return receipt, true
}

// sendings has as much of the task as a resend is held against. A failover brings one for each task in flight, so this copies nothing.
func (t liveTask) sendings() *wire.Task {
	return &wire.Task{Version: t.Version, Request: t.request(), Door: t.text(t.doorText), Resends: t.rare().Resends, AdmittedMs: t.AdmittedMs}
}

// IsPlainResend reports whether the engine would answer a request with that record, and change nothing.
func IsPlainResend(rules Rules, record *wire.Task, door string, request []byte) bool {
	program, _ := rules.Start(request)
	same, newDoor := compareSendings(rules, record, programOf(rules, record), door, program)
	return record.EndedMs != 0 && same && !newDoor
}

// refile stores a task again that is not in flight, and has gained a resend or a cancellation.
func (e *Engine) refile(key taskKey, task *wire.Task, program Program) {
	if task.Parked {
		_, at := e.locate(key)
		e.assert(at.queued, "a task that was left behind is not filed again")
		e.table.set(parkedKey(task.Tenant, at.place), wire.Marshal(task))
		return
	}
	e.fileCopy(task, program) // A slot never changes, and a move that has passed the old one will come to the new.
}

// compareSendings holds a request to the earlier one through its own door. If there is none,
// it must agree with them all.
func compareSendings(rules Rules, task *wire.Task, first Program, door string, program Program) (same, newDoor bool) {
	if first == nil || door == task.Door {
		return first != nil && first.Same(program), false
	}
	same = first.Same(program)
	for _, sending := range task.Resends {
		earlier, err := rules.Start(sending.Request)
		agrees := err == nil && earlier.Same(program)
		if sending.Door == door {
			return agrees, false
		}
		same = same && agrees
	}
	return same, true
}

// moveWouldMiss reports whether a move may have copied all that it will of a stored task.
func (e *Engine) moveWouldMiss(task *wire.Task) bool {
	return e.stage(task.Tenant) == wire.Move_FROZEN || task.Parked && e.tenancy(task.Tenant).GetMove() != nil
}

// hasEarlierCopy reports whether this cell has that very record as it was before it was refiled, or
// only the cancellation that overtook it.
func (e *Engine) hasEarlierCopy(key taskKey, record *wire.Task) bool {
	if additionsTo(record) == 0 {
		return false
	}
	_, at := e.locate(key)
	if overtaking := e.overtakingAt(at); overtaking != nil {
		return !isOvertaking(record) && overtaking.Cancellation.EqualVT(record.Cancellation)
	}
	held, err := decodeStored(at.record())
	return err == nil && held.EndedMs == record.EndedMs && additionsTo(held) < additionsTo(record)
}

func additionsTo(record *wire.Task) int {
	if record.Cancellation != nil {
		return len(record.Resends) + 1
	}
	return len(record.Resends)
}
