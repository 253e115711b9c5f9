package engine

import (
	"bytes"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
)

// A fact is a task that tells of something that has happened already. It is admitted as Committed, with its position,
// so it can't fail or be cancelled, and all later tasks find it in its lanes. Its id tells it from other tasks, even in an action log.
//
// Other tasks end a long wait by failing. A fact can't, so once it has let go of its claims it must hold up nobody: its calls join
// no lane unless its Plan names one, total ordering does not wait for its end, and it waits for a system on the disk.
//
// No log has enough to rebuild one. So a replay keeps only its id, and when its sender sends it again the rules are told that it may be a repeat.

// Recorded is the result of a fact that has succeeded.
const Recorded = "recorded"

// receiveFact lets the rules complete a new fact's request. No date is too old for one.
func (e *Engine) receiveFact(tenant, id string, at ondisk.Stored, program Program) (request []byte) {
	plan, named := program.Plan(), &wire.Task{}
	if plan.Names != "" {
		named = e.cancellable(tenant, plan.Names)
	}
	var logged *wire.NameEntry // What it says holds whatever the fact's date.
	if e.ages.LostUntilMS(tenant) != 0 {
		logged = e.nameEntry(tenant, id)
	}
	mayRepeat := logged.GetLostFact() || e.ages.MayRepeatFact(tenant, plan.Undated, plan.DatedNS) || e.mayRepeatLapsed(at, plan)
	return program.Receive(identity.Arrival{Named: named.Request, MayRepeat: mayRepeat, Logged: logged.GetLostCalls(), Subject: e.subjects.Standing(tenant, plan.Subject), AheadMS: e.state.Settings.GetAheadMs()})
}

// beginFact ends its admission.
func (t liveTask) beginFact(admit *wire.Admit, plan *planning.Plan, particulars []string) {
	t.takePosition()
	t.Committed = true
	if e := t.engine; plan.Supersedes && plan.Names != "" && !callid.IsFact(plan.Names) {
		e.stop(e.cancellable(admit.Tenant, strings.Clone(plan.Names)), identity.Bar(admit.By, admit.Door, admit.Id, particulars))
	}
}

// Earlier returns the task that answers for an id, as an encoded wire.Task, or nothing unless that comes before this one.
// It waits until that has let go of its state and, if so asked, has the replies to its harmless calls.
func (t liveTask) Earlier(id string, withReplies bool) (task []byte, ready bool) {
	if !t.beginPlacedStep() {
		return nil, false
	}
	asked := markOfClaim(&planning.Claim{Key: id})
	if t.engine.pass.readBytes == len(t.bytes(t.readsText)) {
		if found, settled := t.findEarlier(id, withReplies); settled {
			t.keepRead(read{asked, found})
		}
	}
	if !t.Stopped() {
		task, ready = t.nextRead(asked)
	}
	t.endStep()
	return task, ready
}

func (t liveTask) findEarlier(id string, withReplies bool) (found []byte, settled bool) {
	e := t.engine
	if !t.HoldsClaims && !e.pass.commitAsked {
		t.Misused("the rules read more when they were run again than they had before Commit")
		return nil, false
	}
	task := e.cancellable(t.tenantName(), id)
	if task.Request == nil || task.Cell == e.cell && (task.Position == 0 || task.Position >= t.Position) {
		return nil, true
	}
	if running := e.named(taskKey{task.Tenant, task.Id}); running.exists() && running.mayLearnMore(withReplies) {
		t.follow(running)
		return nil, false
	}
	return wire.Marshal(&wire.Task{Id: task.Id, Request: task.Request, AdmittedMs: task.AdmittedMs, Notes: task.Notes, Calls: task.Calls, CallNames: task.CallNames}), true
}

// mayLearnMore goes by the saved state alone.
func (t liveTask) mayLearnMore(withReplies bool) bool {
	for i := range t.callCount() {
		if call := t.call(i); withReplies && call.spec.Harmless && call.unfinished() {
			return true
		}
	}
	return t.HoldsClaims || t.Suspended
}

// Raise opens an incident of the rules' own kind, once for each task. Only one that can no longer fail may.
func (t liveTask) Raise(kind string) {
	if t.awaitDate(); t.canFail() {
		t.Misused("the rules raised an incident while their task could still fail")
	}
	if t.beginStep() {
		t.raise(kind)
		t.endStep()
	}
}

func (t liveTask) raise(kind string) {
	if !slices.Contains(t.rare().Raised, kind) {
		kind = strings.Clone(kind)
		t.ownRare().Raised = append(t.rare().Raised, kind)
		t.engine.incidents.MakeRoomForRaised()
		id := t.call(0).attemptID()
		t.engine.raise(&wire.Incident{Id: id + "/" + kind, Kind: kind, Call: id, Request: bytes.Clone(t.request()), AdmittedMs: t.AdmittedMs, Raised: true})
	}
}

// wasLeftOut is true only of a fact of format 13, which raised an incident in place of a call that its shim could not word.
func (c call) wasLeftOut() bool {
	return c.Stage == wire.Call_DROPPED && slices.Contains(c.task.rare().Raised, c.spec.Name+"_not_told")
}

// isOfLostFact reports whether an attempt was made for a fact that a restore has lost. The cell may hold its resend.
func (e *Engine) isOfLostFact(attempt *wire.Evidence) bool {
	tenant, id, _ := callid.Parse(attempt.Call)
	if !callid.IsFact(id) {
		return false
	}
	held, lostMS := e.held(tenant, id), e.ages.LostUntilMS(tenant)
	if held == nil && waiting.IsReplayed(e.state, tenant) {
		return true
	}
	return e.timeOf(attempt) < lostMS && (held == nil || ondisk.CallNamed(held, callid.Name(attempt.Call)).GetStage() == wire.Call_DROPPED)
}
