package engine

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// An override is a new task with the request of a rejected one, its first. The rules pass over
// the check that rejected that. Its id comes from the first's, so a task has one override however
// many people ask, and the action logs name it after a restore: see override_replay.go.
//
// Whenever an override is filed, its first is filed again behind it, and so expires no sooner. It
// also carries the first's record, in case it takes a whole retention to end.

// FirstOf returns the id of the task that an override repeats.
func FirstOf(id string) (first string, isOverride bool) {
	return strings.CutSuffix(id, ondisk.OverrideSuffix)
}

// OverriddenBy counts the tasks that the one with that id repeats.
func OverriddenBy(id string) uint64 {
	return uint64((len(id) - len(SendersID(id))) / len(ondisk.OverrideSuffix))
}

// SendersID returns the id under which a task's request was first sent.
func SendersID(id string) string {
	for range ondisk.MaxOverrides {
		id, _ = FirstOf(id)
	}
	return id
}

// Waives reports whether the rules must pass over the check that rejects for that reason. A restored cell
// can't be sure what an override waived, but one whose act is in a log has got past all such checks.
func (t *Task) Waives(reason string) bool {
	if t.Overriding == nil {
		return false
	}
	for i := range t.callCount() {
		if call := t.call(i); !call.spec.Harmless && call.isLogged() {
			return slices.Contains(t.engine.program.Overridable(), reason)
		}
	}
	return slices.Contains(t.Overriding.Waived, reason)
}

// WaivesUpTo is Waives, unless the check finds more than the person consented to.
func (t *Task) WaivesUpTo(reason string, found int64) bool {
	exceeded := func(c *wire.Consent) bool { return c.Reason == reason && found > c.UpTo }
	return t.Waives(reason) && !slices.ContainsFunc(t.Overriding.GetConsents(), exceeded)
}

// WaivedNotes returns those of the task whose rejection for that reason this one overrides, or nil if there is none.
func (t *Task) WaivedNotes(reason string) []byte {
	for overriding := t.Overriding; len(overriding.GetFirst()) > 0; {
		first, _ := t.engine.decodeRecord(overriding.First)
		if overriding = first.Overriding; first.Reason == reason {
			return first.Notes
		}
	}
	return nil
}

// override gives the override's record as it stands, even if that is in flight, once it is dated.
func (e *Engine) override(override *wire.Override) Receipt {
	tenant, id := override.Tenant, override.Id+ondisk.OverrideSuffix
	if refusal := e.Serves(tenant); refusal != Accepted {
		return Receipt{Refusal: refusal, Owner: e.Owner(tenant)}
	}
	encoded := e.Record(tenant, override.Id)
	if encoded == nil {
		return Receipt{Refusal: NoTask}
	}
	first, program := e.decodeRecord(bytes.Clone(encoded))
	if program == nil {
		return Receipt{Refusal: Malformed}
	}
	if earlier := e.underID(tenant, id); earlier.Overriding == nil {
		if refused := e.admitOverride(override, first, program); refused.Refusal != Accepted {
			return refused
		}
	} else if !e.repeats(earlier, first) {
		return Receipt{Refusal: Taken}
	}
	if e.IsUndated(tenant, id) {
		return Receipt{Undated: true}
	}
	return Receipt{Record: e.Record(tenant, id), Incidents: len(e.IncidentsOf(tenant, id))}
}

// repeats is false if the first's id was used again while its override could not end.
func (e *Engine) repeats(override, first *wire.Task) bool {
	own, other := programOf(e.rules, e.carriedBy(override)), programOf(e.rules, first)
	return first.Result == planning.Rejected && (own.Same(other) || other.Same(own))
}

func (e *Engine) admitOverride(override *wire.Override, first *wire.Task, program Program) Receipt {
	switch {
	case first.Cancellation != nil && !e.tookEffect(first):
		return Receipt{Refusal: WasCancelled}
	case first.EndedMs == 0, first.Result != planning.Rejected, e.tookEffect(first):
		return Receipt{Refusal: NotOverridable}
	case !slices.Contains(program.Overridable(), first.Reason), slices.Contains(first.Overriding.GetWaived(), first.Reason):
		return Receipt{Refusal: NotOverridable}
	case e.checkDate(first.Tenant, first.AdmittedMs*ondisk.NsPerMS) == TooOld: // Its request may have no date of its own.
		return Receipt{Refusal: TooOld}
	}
	id := first.Id + ondisk.OverrideSuffix
	receipt := e.admit(&wire.Admit{Tenant: first.Tenant, Id: id, Request: first.Request, By: override.By, Door: override.Door})
	if !receipt.Created {
		return receipt
	}
	task := e.named(taskKey{first.Tenant, id})
	task.ownRare().Resends, task.ownRare().Overriding = first.Resends, overridingOf(first)
	task.ownRare().Overriding.Signature = &wire.Signature{By: e.tokens.KeepName(override.By), Why: override.Why, AtMs: e.state.NowMs}
	task.ownRare().Overriding.Consents = copyConsents(override.Consents)
	event := e.changeOf("override", override.By, first.Tenant, first.Id, first.Request)
	event.Door, event.Why = override.Door, override.Why
	e.trail.File(event, e.trailTime())
	return receipt
}

// IsTooOldToOverride reports whether the dates of a rejected task would have an override refused now.
func (e *Engine) IsTooOldToOverride(first *wire.Task) bool {
	plan := PlannerOf(e.rules)(first)
	isOld := func(datedNS int64) bool { return e.checkDate(first.Tenant, datedNS) == TooOld }
	return isOld(first.AdmittedMs*ondisk.NsPerMS) || !plan.Undated && isOld(plan.DatedNS) ||
		e.checkValidity(plan.Validity, cmp.Or(plan.SentNS, plan.DatedNS)).Refusal == Expired
}

// copyConsents keeps nothing of the entry that they came in.
func copyConsents(consents []*wire.Consent) (copied []*wire.Consent) {
	for _, c := range consents {
		copied = append(copied, &wire.Consent{Reason: strings.Clone(c.Reason), UpTo: c.UpTo})
	}
	return copied
}

func overridingOf(first *wire.Task) *wire.Overriding {
	waived := append(slices.Clone(first.Overriding.GetWaived()), first.Reason)
	return &wire.Overriding{Waived: waived, First: wire.Marshal(first)}
}

// carriedBy returns an override's first, as that was when it was overridden.
func (e *Engine) carriedBy(override *wire.Task) *wire.Task {
	first, _ := e.decodeRecord(override.Overriding.First)
	return first
}

// keepFirst follows the filing of an override.
func (e *Engine) keepFirst(override *wire.Task) {
	id, _ := FirstOf(override.Id)
	first, carried := e.underID(override.Tenant, id), e.carriedBy(override)
	if first.AdmittedMs == 0 || endedBefore(first, carried) {
		first = carried
	}
	if first.EndedMs != 0 && first.Result == planning.Rejected && ondisk.KeptFromMS(first) < ondisk.KeptFromMS(override) {
		first.KeptFromMs = ondisk.KeptFromMS(override)
		e.refile(taskKey{override.Tenant, id}, first, programOf(e.rules, first))
	}
}

// endedBefore reports whether a record is of an earlier use of a task's id. A cell may still have one from the tenant's last stay.
func endedBefore(record, task *wire.Task) bool {
	return record.EndedMs != 0 && record.EndedMs < task.AdmittedMs
}

// IsRunning reports whether the task is in flight. One that is parked is not.
func (e *Engine) IsRunning(tenant, id string) bool { return e.named(taskKey{tenant, id}).exists() }
