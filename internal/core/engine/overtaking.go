package engine

import (
	"larchfield.example/unidose/internal/core/engine/identity"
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

// IsOvertaken reports whether such a cancellation has waited under the id since that time. It changes nothing.
func (e *Engine) IsOvertaken(tenant, id string, sinceMS int64) bool {
	held := e.underID(tenant, id)
	return ondisk.IsOvertaking(held) && held.Cancellation.AtMs <= sinceMS
}

// fileTaskless is given such a cancellation, or a name's entry.
func (e *Engine) fileTaskless(task *wire.Task) {
	task.Cell, task.Result, task.Reason = e.cell, planning.Failed, ReasonCancelled
	task.AdmittedMs, task.EndedMs = e.state.NowMs, e.state.NowMs
	e.file(task, &planning.Plan{Unknown: true})
}

// meetEarlier returns the cancellation that has overtaken a new request or one of its parents, or nil. It may refuse the request instead.
func (e *Engine) meetEarlier(key taskKey, at ondisk.Stored, program Program) (*wire.Signature, Refusal) {
	overtaking := e.overtakingAt(at)
	switch {
	case overtaking == nil, identity.Spares(overtaking.Cancellation, SendersID(key.id), e.subjects.Linked(key.tenant, program)):
		return e.cancellationOfParents(key.tenant, program), Accepted
	case e.subjects.Linked(key.tenant, program).Match(SendersID(key.id), overtaking.Particulars) == identity.NoMatch:
		return nil, Taken // As it would be if the cancelled task had arrived.
	}
	return overtaking.Cancellation, Accepted
}
