package engine

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
)

// Package subjects has the links and cut-offs. This file has what they do to tasks.
//
// A change comes after every position that has been given, and a task goes by the standing that held at its own.
// So a task's standing follows each change until the task takes its position, and never afterwards. A change is
// unsettled while an earlier task that goes by other links may still act.
//
// A task adds entries only under its own id, and is only in that id's lane.
// It reads those of its other ids too, once the earlier tasks in their lanes have let go.

// Subject returns the standing that the task goes by, or nil. It must not be changed.
func (t liveTask) Subject() *wire.Subject { return t.rare().Subject }

// GoBy gives the task a standing. Only a checker that runs a task again may call it from outside.
func (t liveTask) GoBy(standing *wire.Subject) {
	if standing != nil || t.hasRare {
		t.ownRare().Subject = standing
	}
}

// linkedClaims returns the same claim under each of its key's other ids.
func (t liveTask) linkedClaims(index int) []planning.Claim {
	if !t.hasRare {
		return nil
	}
	return subjects.LinkedClaims(t.engine.rules, t.Subject(), t.subject(), t.plannedClaim(index))
}

// linkedNow is linkedClaims for a client.
func (e *Engine) linkedNow(tenant string, claim planning.Claim) []planning.Claim {
	return subjects.LinkedClaims(e.rules, e.subjects.Standing(tenant, claim.Key), claim.Key, claim)
}

// standingNow returns the one that the task would go by if it took its position now.
func (t liveTask) standingNow() *wire.Subject {
	e := t.engine
	return e.subjects.StandingFor(e.rules, t.tenantName(), programOf(e.rules, t.saved()).Plan())
}

// behindLinked is behind for the lanes that the task is not in.
func (t liveTask) behindLinked(linked []planning.Claim, tags []string) bool {
	e := t.engine
	for _, claim := range linked {
		for c := e.lanes.Last(e.claimLane(t.tenantName(), claim)); c != 0; c = e.lanes.Ahead(c) {
			if e.lanes.PositionOf(c) < t.Position && e.isTaggedAny(c, tags) {
				t.waitsInLane = c
				t.follow(e.claimant(c))
				return true
			}
		}
	}
	return false
}

// follow stops the pass until an earlier task, which shares no lane with this one, has got further.
func (t liveTask) follow(ahead liveTask) {
	e := t.engine
	if !slices.Contains(e.followers[ahead.number], t.number) {
		e.followers[ahead.number] = append(e.followers[ahead.number], t.number)
	}
	e.pass.waiting, t.AsideUntilTick = true, 0
	t.noteWaitBehind(storedState, ahead)
}

func (t liveTask) wakeFollowers() {
	e := t.engine
	if len(e.followers) == 0 {
		return
	}
	for _, number := range e.followers[t.number] {
		if follower := e.numbered(number); follower.exists() {
			e.wake(follower)
		}
	}
	delete(e.followers, t.number)
}

// readersOf returns the tasks that may still read a stored value, under its own key or by a link that they go by.
func (e *Engine) readersOf(tenant string, claim planning.Claim) []liveTask {
	tasks := e.claimantsOf(tenant, claim)
	if subjects.IsKeyOf(e.rules, claim) {
		for _, number := range e.subjects.Readers.Of(tenant, claim.Key) {
			tasks = append(tasks, e.numbered(number))
			e.assert(tasks[len(tasks)-1].HoldsClaims, "a task that has let go is no reader")
		}
	}
	return tasks
}

// tasksAbout returns, in order of admission, the readers of the histories of those ids.
func (e *Engine) tasksAbout(tenant string, ids []string) (tasks []liveTask) {
	for _, state := range e.rules.BySubject() {
		for _, id := range ids {
			tasks = append(tasks, e.readersOf(tenant, planning.Claim{State: state, Key: id, History: true})...)
		}
	}
	slices.SortFunc(tasks, compareNumbers)
	return slices.Compact(tasks)
}

func (e *Engine) reviseSubject(r *wire.Revise) Receipt {
	altered, refusal := e.subjects.Weigh(r)
	switch {
	case refusal != "":
		return Receipt{Refusal: Conflicts, Why: refusal}
	case len(altered) > 0 && e.homes.Stage(r.Tenant) == wire.Move_FROZEN:
		return Receipt{Refusal: Moving}
	}
	var ids []string
	for _, outcome := range altered {
		outcome.Subject, ids = outcome.ID, append(ids, outcome.ID)
		e.storeRevision(r, subjects.Claim(outcome.ID), outcome.Verdict)
	}
	for _, task := range e.tasksAbout(r.Tenant, ids) {
		task.heedSubject()
	}
	after := e.ReadDocket(r.Tenant, subjects.Claim(r.Key))
	after.Revised = len(altered) > 0
	return Receipt{Record: wire.Marshal(after)}
}

// heedSubject follows a change of one of the task's ids. A cut-off stops even a task that came before it, since to fail fits any place.
func (t liveTask) heedSubject() {
	e := t.engine
	if t.isDecided() || t.Committed {
		return
	}
	if t.Position == 0 {
		t.GoBy(t.standingNow())
		t.forgetReads() // Its rules may have looked at the former standing.
		e.wake(t)
	}
	if cut := t.cutOff(); cut != nil {
		e.stop(t.saved(), &wire.Cancel{By: cut.By, Why: cut.Why})
	}
}

// cutOff returns the one that stops the task now, or nil. The rules of its dockets may take their own subject's for a stop.
func (t liveTask) cutOff() *wire.Signature {
	e := t.engine
	for i := range t.claims() {
		if claim := t.plannedClaim(i); docket.IsTable(claim.State) {
			if reading := e.ReadDocket(t.tenantName(), claim); reading.Subject.GetLatest() != nil && e.rules.Stops(claim.State, reading) {
				return &wire.Signature{By: reading.Subject.Latest.By, Why: reading.Subject.Latest.Why}
			}
		}
	}
	return e.subjects.CutOffOf(e.rules, t.tenantName(), e.subjects.Standing(t.tenantName(), t.subject()), programOf(e.rules, t.saved()).Plan())
}

// noteUnsettled notes each task that may yet act by former links, or though it was cut off. A fact only tells of what is done.
func (e *Engine) noteUnsettled(reading *wire.DocketReading, tenant, id string) {
	for _, t := range e.tasksAbout(tenant, e.subjects.IDs(tenant, id)) {
		switch {
		case callid.IsFact(t.id()):
		case t.rare().Cancellation != nil && t.cutOff() != nil:
			docket.NoteBusy(reading, t.saved())
		case !reading.Busy && t.Position != 0:
			reading.Busy = !subjects.SameLinks(t.standingNow(), t.Subject())
		}
	}
}

// cancellationAtAdmission is given the one that has overtaken the request, if any.
func (e *Engine) cancellationAtAdmission(tenant string, overtaking *wire.Signature, standing *wire.Subject, plan *planning.Plan) *wire.Signature {
	if plan.Fact {
		return nil
	}
	return cmp.Or(overtaking, e.subjects.CutOffOf(e.rules, tenant, standing, plan))
}
