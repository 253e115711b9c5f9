package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// A cancellation that overtakes its task takes a slot, as a task that was never admitted and
// has no request. So it expires and moves as a record does.
//
// It takes the id too, which each admission looks up anyway. It has a class of its own, so that nothing
// which looks for a record finds it.

// overtakingAt returns nil unless what is stored is such a cancellation.
func (e *Engine) overtakingAt(at ondisk.Stored) *wire.Task {
	if at.Class != ondisk.ClassOvertaking {
		return nil
	}
	overtaking, _ := e.decodeRecord(at.Encoded)
	return overtaking
}

// fileTaskless is given such a cancellation, or a name's entry.
func (e *Engine) fileTaskless(task *wire.Task) {
	task.Cell, task.Result, task.Reason = e.cell, planning.Failed, ReasonCancelled
	task.AdmittedMs, task.EndedMs = e.state.NowMs, e.state.NowMs
	e.file(task, &planning.Plan{Unknown: true})
}

// Later cancellations under the id may name more of the task, or another task that has the id as an alias. The
// first keeps up to maxRewordings of those as its Resends, each an encoded wire.Cancel.
const maxRewordings = 8

// saysMore reports whether a cancellation follows an overtaking one, and has other particulars.
func (e *Engine) saysMore(cancel *wire.Cancel, held *wire.Task) bool {
	if !ondisk.IsOvertaking(held) {
		return false
	}
	isSame := func(said []string) bool { return slices.Equal(said, cancel.Particulars) }
	return len(cancel.Particulars) > 0 && !slices.ContainsFunc(wordingsOf(held), isSame)
}

// wordingsOf returns each set of particulars that an overtaking cancellation has been sent with.
func wordingsOf(overtaking *wire.Task) [][]string {
	wordings := [][]string{overtaking.Particulars}
	for _, later := range overtaking.Resends {
		if cancel := (&wire.Cancel{}); cancel.UnmarshalVT(later.Request) == nil {
			wordings = append(wordings, cancel.Particulars)
		}
	}
	return wordings
}

// wordingsFor returns those that mean the request, which shares that name.
func wordingsFor(program Program, name string, overtaking *wire.Task) [][]string {
	return slices.DeleteFunc(wordingsOf(overtaking), func(said []string) bool { return program.Match(name, said) < MayMatch })
}

// meetEarlier holds a new request against all that came before it under any of its names, and may refuse it.
func (e *Engine) meetEarlier(key taskKey, at ondisk.Stored, aliases []string, program Program) (meeting, Receipt) {
	overtaking := e.overtakingAt(at)
	_, isOverride := FirstOf(key.id)
	switch {
	case overtaking != nil && e.overtookOther(overtaking, program):
		return meeting{}, Receipt{Refusal: Taken} // As it would be if the cancelled task had arrived.
	case isOverride:
		return meeting{cancellation: overtaking.GetCancellation()}, Receipt{}
	}
	met, receipt := e.meetNamesakes(key, aliases, program)
	if overtaking == nil {
		return met, receipt
	}
	met.cancellation = overtaking.Cancellation
	mayMeanOthers := func(said []string) bool { return e.goesByNames(said) && program.Match(key.id, said) < MayMatch }
	if slices.ContainsFunc(wordingsOf(overtaking), mayMeanOthers) {
		met.displaced = overtaking
	}
	return met, receipt
}

// A task's record takes the place of the cancellations that overtook it. If some may mean another task,
// they go on waiting in the entry of its id.

func (e *Engine) keepDisplaced(overtaking *wire.Task) {
	e.changeNameEntry(overtaking.Tenant, overtaking.Id, func(entry *wire.NameEntry) { entry.Displaced = wire.Marshal(overtaking) })
}

// waitingUnder is given what has an id. It returns the overtaking cancellation that waits under that, or nil.
func (e *Engine) waitingUnder(holder *wire.Task) *wire.Task {
	if ondisk.IsOvertaking(holder) {
		return holder
	}
	encoded := e.nameEntry(holder.Tenant, SendersID(holder.Id)).GetDisplaced()
	if len(encoded) == 0 {
		return nil
	}
	displaced, _ := e.decodeRecord(encoded)
	if ondisk.KeptFromMS(displaced) <= e.ages.ExpiredMS() { // Its entry has been filed again since.
		return nil
	}
	return displaced
}

// cancelOther answers a cancellation whose id is another task's. It is refused, unless it repeats one that this task displaced.
func (e *Engine) cancelOther(task *wire.Task, cancel *wire.Cancel) Receipt {
	displaced := e.waitingUnder(task)
	switch {
	case ondisk.IsOvertaking(task), displaced == nil, e.saysMore(cancel, displaced):
		return Receipt{Refusal: OtherTask}
	case e.moveWouldMiss(displaced):
		return Receipt{Refusal: Moving}
	}
	displaced.KeptFromMs = e.state.NowMs
	e.keepDisplaced(displaced)
	e.claimAliases(taskKey{displaced.Tenant, displaced.Id}, cancel.Aliases)
	return Receipt{Record: wire.Marshal(displaced)}
}

// IsOvertaken reports whether a cancellation has waited under the id for that request since that time.
func (e *Engine) IsOvertaken(tenant, id string, request []byte, sinceMS int64) bool {
	held := e.underID(tenant, id)
	program, _ := e.rules.Start(request) // One that these rules can't read has no particulars.
	return ondisk.IsOvertaking(held) && held.Cancellation.AtMs <= sinceMS && len(wordingsFor(program, id, held)) > 0
}
