package engine

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// Package subjects has the links and cut-offs. This file has what they do to tasks.
//
// A task keeps the standing that it goes by. It adds entries only under its own id, and is only in that id's lane.
// It reads those of its other ids too, once the earlier tasks in their lanes have let go.

// Subject returns the standing that the task goes by, or nil. It must not be changed.
func (t liveTask) Subject() *wire.Subject { return t.rare().Subject }

// GoBy gives the task a standing. Only a checker that runs a task again may call it from outside.
func (t liveTask) GoBy(standing *wire.Subject) {
	if standing != nil || t.hasRare {
		t.ownRare().Subject = standing
	}
}

// isBySubject reports whether a claim's key is a subject's id.
func isBySubject(rules Rules, claim planning.Claim) bool {
	return claim.History && slices.Contains(rules.BySubject(), claim.State)
}

func underEach(ids []string, claim planning.Claim) (claims []planning.Claim) {
	for _, claim.Key = range ids {
		claims = append(claims, claim)
	}
	return claims
}

func historyKeys(tenant string, claims []planning.Claim) (keys []string) {
	for _, claim := range claims {
		keys = append(keys, ondisk.HistoryKey(tenant, claim))
	}
	return keys
}

// linkedClaims returns the same claim under each of the subject's other ids.
func (t liveTask) linkedClaims(index int) []planning.Claim {
	if !t.hasRare || !isBySubject(t.engine.rules, t.plannedClaim(index)) || t.plannedClaim(index).Key != t.subject() {
		return nil
	}
	return underEach(t.Subject().GetLinked(), t.plannedClaim(index))
}

// linkedNow is linkedClaims for a client.
func (e *Engine) linkedNow(tenant string, claim planning.Claim) []planning.Claim {
	if !isBySubject(e.rules, claim) {
		return nil
	}
	return underEach(e.subjects.Standing(tenant, claim.Key).GetLinked(), claim)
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

// tasksAbout returns, in order of admission, those that have yet to let go of a history of one of the ids.
func (e *Engine) tasksAbout(tenant string, ids []string) (tasks []liveTask) {
	for _, state := range e.rules.BySubject() {
		for _, claim := range underEach(ids, planning.Claim{State: state, History: true}) {
			tasks = append(tasks, e.claimantsOf(tenant, claim)...)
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
	tasks := e.tasksAbout(r.Tenant, ids)
	settled := e.lastSettled(r.Tenant, ids, tasks)
	for _, task := range tasks {
		task.takeStanding(settled)
	}
	after := e.ReadDocket(r.Tenant, subjects.Claim(r.Key))
	after.Revised = len(altered) > 0
	return Receipt{Record: wire.Marshal(after)}
}

// takeStanding follows a change of the task's subject, whose place in the serial order is after that position.
// A task at or before it goes on by the links that it has, and the change is not settled until it has let go.
func (t liveTask) takeStanding(settled uint64) {
	e := t.engine
	standing := e.subjects.Standing(t.tenantName(), t.subject())
	switch {
	case t.isDecided() || t.Committed || subjects.Same(standing, t.Subject()):
	case t.isCutOff(standing):
		e.stop(t.saved(), &wire.Cancel{By: standing.Latest.By, Why: standing.Latest.Why})
	case t.Position != 0 && t.Position < settled:
	case t.canFail():
		t.forgetReads()
		e.wake(t)
	default:
		t.StaleReads = true // Its call may yet prove void.
	}
}

// isCutOff asks the task's dockets too, whose rules may take a cut-off for a stop.
func (t liveTask) isCutOff(standing *wire.Subject) bool {
	e := t.engine
	if standing.GetLatest() == nil {
		return false
	}
	for i := range t.claims() {
		if claim := t.plannedClaim(i); docket.IsTable(claim.State) && e.rules.Stops(claim.State, e.ReadDocket(t.tenantName(), claim)) {
			return true
		}
	}
	return e.subjects.CutOffOf(e.rules, t.tenantName(), standing, programOf(e.rules, t.saved()).Plan()) != nil
}

// lastSettled returns the last position at which a task of one of the ids has acted or been answered. It looks
// beyond the tasks in flight only if one of those has a position.
func (e *Engine) lastSettled(tenant string, ids []string, tasks []liveTask) (position uint64) {
	if !slices.ContainsFunc(tasks, func(t liveTask) bool { return t.Position != 0 }) {
		return 0
	}
	for _, task := range tasks {
		if !task.canFail() {
			position = max(position, task.Position)
		}
	}
	for _, id := range ids {
		for _, state := range e.rules.BySubject() {
			recent := shelf.Selection{Key: ondisk.HistoryKey(tenant, planning.Claim{State: state, Key: id}), SinceMS: e.ages.WindowStartMS(tenant)}
			for _, entry := range ondisk.EntriesOf(e.histories.Read(recent, ondisk.AnyPosition), e.table.Fail) {
				position = max(position, entry.Position)
			}
		}
		for _, item := range e.table.Records.Ranked(archive.Query{Group: tenant, Subject: id, Limit: maxStateLane}) {
			if record, err := ondisk.Decode(item.Value); err == nil && record.Cell == e.cell && record.Result != planning.Failed {
				position = max(position, record.Position)
			}
		}
	}
	return position
}

// isSubjectBusy reports whether a task may yet act by former links, or though it was cut off. A fact only tells of what is done.
func (e *Engine) isSubjectBusy(tenant, id string) bool {
	return slices.ContainsFunc(e.tasksAbout(tenant, e.subjects.IDs(tenant, id)), func(t liveTask) bool {
		now := e.subjects.Standing(tenant, t.subject())
		return !callid.IsFact(t.id()) && (!subjects.SameLinks(now, t.Subject()) || !subjects.Same(now, t.Subject()) && t.rare().Cancellation != nil)
	})
}

// A linkedRequest is meant by a cancellation that names any id of its subject.
type linkedRequest struct {
	Program
	subjects *subjects.Store
	tenant   string
}

func (e *Engine) linked(tenant string, program Program) identity.Request {
	return linkedRequest{program, e.subjects, tenant}
}

func (r linkedRequest) Match(id string, particulars []string) identity.Match {
	match := r.Program.Match(id, particulars)
	for _, other := range r.subjects.Standing(r.tenant, r.Plan().Subject).GetLinked() {
		match = max(match, r.MatchAs(other, id, particulars))
	}
	return match
}

// cancellationAtAdmission is given the one that has overtaken the request, if any.
func (e *Engine) cancellationAtAdmission(tenant string, overtaking *wire.Signature, standing *wire.Subject, plan *planning.Plan) *wire.Signature {
	if plan.Fact {
		return nil
	}
	return cmp.Or(overtaking, e.subjects.CutOffOf(e.rules, tenant, standing, plan))
}
