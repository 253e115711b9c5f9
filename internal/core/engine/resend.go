package engine

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// One door may say more of a request than another can, such as whose id it bears. Two requests
// that differ only in that would both pass for the resend of one that said nothing. So a task
// keeps the first resend that comes through each other door, and later ones are held to it.

// resend answers a request whose id is already in use.
func (e *Engine) resend(admit *wire.Admit, key taskKey, running liveTask, at ondisk.Stored, program Program) (receipt Receipt, known bool) {
	var task *wire.Task
	var first Program
	if running.exists() {
		task, receipt.Admission = running.sendings(), running.number
		first = programOf(e.rules, task)
	} else if receipt.Record = e.records.Current(admit.Tenant, at); receipt.Record != nil {
		task, first = e.decodeRecord(receipt.Record)
		receipt.Incidents = len(e.IncidentsOf(admit.Tenant, admit.Id))
	} else {
		return Receipt{}, false
	}
	refusal, newDoor := compareSendings(e.rules, task, first, admit.Door, func(earlier Program) Refusal {
		return checkResend(earlier, program, e.latestDateMS(task), e.ages.SkewMS())
	})
	switch {
	case refusal != Accepted:
		e.keepRival(admit, program, task)
		return Receipt{Refusal: refusal}, true
	case running.exists() && !e.adopt(running, key, program):
		return Receipt{Refusal: Overloaded, Why: CauseLane}, true
	case running.exists() && !e.IsRunning(key.tenant, key.id): // A parent's cancellation has just ended it.
		running, at = e.locate(key)
		return e.resend(admit, key, running, at, program)
	case !newDoor:
		return receipt, true
	case !running.exists() && e.moveWouldMiss(task):
		return Receipt{Refusal: Moving}, true
	}
	request := program.Date(task.AdmittedMs) // It will stand where a first sending does.
	if len(request) == 0 {
		request = slices.Clone(admit.Request)
	}
	task.Resends = append(task.Resends, &wire.Sending{Door: e.tokens.KeepName(admit.Door), Request: request})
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
	refusal, newDoor := compareSendings(rules, record, programOf(rules, record), door, func(earlier Program) Refusal {
		return checkResend(earlier, program, record.AdmittedMs, 0) // No cell's settings are stricter.
	})
	return record.EndedMs != 0 && refusal == Accepted && !newDoor
}

// latestDateMS is the latest date that a request could have when the task was admitted. The cell's time may have lagged.
func (e *Engine) latestDateMS(task *wire.Task) int64 {
	return task.AdmittedMs + e.ages.AheadMS()
}

func checkResend(earlier, program Program, latestMS, skewMS int64) Refusal {
	if !earlier.Same(program) {
		return Taken
	}
	return earlier.CheckResend(program, latestMS, skewMS)
}

// refile stores a task again that is not in flight, and has gained a resend or a cancellation.
func (e *Engine) refile(key taskKey, task *wire.Task, program Program) {
	if task.Parked {
		_, at := e.locate(key)
		e.assert(at.Queued, "a task that was left behind is not filed again")
		e.table.Set(ondisk.ParkedKey(task.Tenant, at.Place), wire.Marshal(task))
		return
	}
	e.fileCopy(task, program) // A slot never changes, and a move that has passed the old one will come to the new.
}

// compareSendings holds a request to the earlier one through its own door. If there is none,
// it must agree with them all.
func compareSendings(rules Rules, task *wire.Task, first Program, door string, check func(earlier Program) Refusal) (_ Refusal, newDoor bool) {
	if first == nil {
		return Taken, false
	}
	refusal := check(first)
	if door == task.Door {
		return refusal, false
	}
	for _, sending := range task.Resends {
		verdict := Taken
		if earlier, err := rules.Start(sending.Request); err == nil {
			verdict = check(earlier)
		}
		if sending.Door == door {
			return verdict, false
		}
		refusal = cmp.Or(verdict, refusal)
	}
	return refusal, true
}

// moveWouldMiss reports whether a move may have copied all that it will of a stored task.
func (e *Engine) moveWouldMiss(task *wire.Task) bool {
	return e.homes.Stage(task.Tenant) == wire.Move_FROZEN || task.Parked && e.homes.Tenancy(task.Tenant).GetMove() != nil
}
