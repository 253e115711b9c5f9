package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// A cancellation has one place in the log, and meets its task there in one of these states.
//
//	not admitted   It is kept alone, and the task will fail as it is admitted. See overtaking.go.
//	can fail       It fails now.
//	call is out    It makes no further call. It fails if all that are out prove void.
//	took effect    Too late. It is kept only for the children of its id.
//	ended without  Its record is filed again with the cancellation, which clients are not shown.
//
// It stops the children of its id too: see children.go. A cancellation is always a part of a wire.Task,
// and is saved, moved and expired with that.

var cancelled = Outcome{planning.Failed, ReasonCancelled}

// EndedByCancellation reports whether that is why the task failed. Rules may reject for any reason.
func EndedByCancellation(task *wire.Task) bool {
	return task.Result == planning.Failed && task.Reason == ReasonCancelled
}

func (e *Engine) cancel(cancel *wire.Cancel) Receipt {
	if refusal := e.Serves(cancel.Tenant); refusal != Accepted {
		return Receipt{Refusal: refusal, Owner: e.Owner(cancel.Tenant)}
	}
	if e.agreed.IsMisread(cancel.ReadBy) {
		return Receipt{Refusal: Misread}
	}
	task, twins := identity.Unbarred(e.cancellable(cancel.Tenant, cancel.Id)), e.twins(cancel.Tenant, cancel.GetParticulars)
	change, receipt := e.weigh(cancel.Namesake)
	number := identity.Number{
		Task: task, TaskMatch: e.matchOf(task, cancel.Particulars), TookEffect: e.tookEffect(task), Children: e.childrenOf(cancel, task),
		MayBeForgotten: cancel.DatedNs != 0 && e.ages.MayBeForgotten(cancel.Tenant, cancel.DatedNs),
		HasBearers:     len(e.nameEntry(cancel.Tenant, SendersID(cancel.Id)).Bearers) > 0,
		HasDocket:      change.Was != "", DocketMatch: change.Match, Twin: twins.Find(cancel.Id, cancel.Numbers),
		OneSubject: change.Was != "" && task.Request != nil && change.IsAbout(programOf(e.rules, task).Plan().Subject),
	}
	meaning := number.Resolve(cancel)
	switch {
	case meaning.Objection == identity.OtherDocket:
		return Receipt{Refusal: Conflicts, Why: change.Refusal}
	case meaning.Objection != identity.NoObjection:
		return Receipt{Refusal: objections[meaning.Objection]}
	case meaning.Docket && receipt.Refusal != Accepted:
		return receipt
	}
	if receipt = (Receipt{}); meaning.Task {
		task, stored := e.stop(task, cancel)
		if !stored || !e.keepForChildren(cancel, task, number.Children.Names) {
			return Receipt{Refusal: Moving}
		}
		if task.Request == nil && e.homes.Stage(cancel.Tenant) != wire.Move_FROZEN {
			twins.List(cancel.Id, cancel.Numbers)
		}
		for _, id := range number.Children.Meant {
			if child := e.named(taskKey{cancel.Tenant, id}); child.exists() {
				e.stop(child.saved(), cancel)
			}
		}
		receipt = e.receiptForCancel(e.leastStopped(task, number.Children.Meant))
	}
	if withdrawn := (&wire.Withdrawn{Task: receipt.Record}); cancel.Namesake != nil {
		if meaning.Docket {
			withdrawn.Docket = e.makeChange(cancel.Namesake, change)
		}
		receipt.Record = wire.Marshal(withdrawn)
	}
	return receipt
}

var objections = [...]Refusal{identity.OtherTask: OtherTask, identity.HasTwin: Renamed, identity.NoTask: NoTask, identity.TooOld: TooOld, identity.Ambiguous: CannotTell}

// stop returns the task as the cancellation leaves it. It reports false if a move would miss that.
func (e *Engine) stop(task *wire.Task, cancel *wire.Cancel) (_ *wire.Task, stored bool) {
	key := taskKey{task.Tenant, task.Id}
	running := e.named(key)
	if running.exists() { // One that was admitted with a cancellation may not have been run yet.
		running.heedCancellation()
		task = running.saved()
	}
	if identity.IsRepeat(task, cancel, e.state.NowMs) || e.tookEffect(task) {
		return task, true
	}
	// A frozen tenant's last page waits for its running tasks, so those can still be stopped.
	if !running.exists() && e.moveWouldMiss(task) {
		return task, false
	}
	if first := task.Cancellation; first != nil {
		task.Cancellation = identity.Again(first, cancel)
		if running.exists() {
			running.ownRare().Cancellation = task.Cancellation
		} else {
			e.renewCancellation(key, task)
		}
		return task, true
	}
	task.Cancellation = identity.Sign(cancel, e.tokens.KeepName(cancel.By), e.state.NowMs)
	event := e.changeOf("cancellation", cancel.By, task.Tenant, task.Id, task.Request)
	event.Door, event.Why = cancel.Door, cancel.Why
	e.trail.File(event, e.trailTime())
	switch {
	case running.exists():
		running.ownRare().Cancellation = task.Cancellation
		if running.isCancelledAfterRefusals() {
			e.wake(running)
		}
		running.heedCancellation()
		task = running.saved()
	case ondisk.IsOvertaking(task):
		task.Particulars = cancel.Particulars
		e.fileTaskless(task)
	default:
		e.refile(key, task, programOf(e.rules, task))
	}
	return task, true
}

// cancellable returns the task that answers for the id. That is its last override, if it has any,
// since those before it were rejected and can't be overridden again.
func (e *Engine) cancellable(tenant, id string) *wire.Task {
	task := e.underID(tenant, id)
	for i := 0; i < ondisk.MaxOverrides && !e.IsRunning(tenant, task.Id) && !e.tookEffect(task); i++ {
		id += ondisk.OverrideSuffix
		if override := e.underID(tenant, id); override.Overriding != nil || e.tookEffect(override) {
			task = override
		}
	}
	return task
}

// underID returns what the cell has under the id, which may be an overtaking cancellation.
// If it has nothing, the task has only its names. One that is in flight is copied.
func (e *Engine) underID(tenant, id string) *wire.Task {
	key := taskKey{tenant, id}
	running, at := e.locate(key)
	if running.exists() {
		return running.saved()
	}
	if overtaking := e.overtakingAt(at); overtaking != nil {
		return overtaking
	}
	if encoded := e.records.Current(tenant, at); encoded != nil {
		record, _ := e.decodeRecord(encoded)
		return record
	}
	return &wire.Task{Tenant: tenant, Id: id}
}

// tookEffect reports whether the task has succeeded, or is proven to have changed something.
func (e *Engine) tookEffect(task *wire.Task) bool {
	if task.Committed || !slices.Contains([]string{"", planning.Failed, planning.Rejected}, task.Result) {
		return true
	}
	for name, call := range ondisk.CallsOf(task) {
		if e.showsEffect(task, name, call.Reply) {
			return true
		}
	}
	return slices.ContainsFunc(e.IncidentsOf(task.Tenant, task.Id), func(incident *wire.Incident) bool {
		return e.showsEffect(task, callid.Name(incident.Call), incident.Truth)
	})
}

// showsEffect takes a reply that these rules can't judge for one that does, unless a person has yet to judge it.
func (e *Engine) showsEffect(task *wire.Task, callName string, reply []byte) bool {
	if len(reply) == 0 {
		return false
	}
	switch index, known := FindCall(e.rules, callName); {
	case !known:
		return true
	case e.calls[index].Harmless:
		return false
	case e.judge.ReaderOf(task.Request, index).IsPartial(reply):
		return ondisk.CallNamed(task, callName).GetStage() != wire.Call_BOUND
	default:
		return !e.rules.ChangedNothing(index, reply)
	}
}

// receiptForCancel has the task. Unless it is TooLate, that has a Result just if it is stopped for good.
func (e *Engine) receiptForCancel(task *wire.Task) Receipt {
	receipt := Receipt{Record: wire.Marshal(task)}
	if e.tookEffect(task) {
		receipt.Refusal = TooLate
	}
	return receipt
}

// SettledCancel returns the receipt that a stored cancellation would get if it were sent again,
// unless its task's call is still out. It changes nothing.
func (e *Engine) SettledCancel(cancel *wire.Cancel) (_ Receipt, settled bool) {
	own := e.cancellable(cancel.Tenant, cancel.Id)
	task := e.leastStopped(own, e.childrenOf(cancel, own).Meant)
	if task.Result == "" && !e.tookEffect(task) {
		return Receipt{}, false
	}
	return e.receiptForCancel(task), true
}

// isCancelledAfterRefusals reports whether the task is cancelled, and its systems have turned down all that they
// performed for it. Its rules then go on, and may end. It fails if they come to another call.
func (t liveTask) isCancelledAfterRefusals() bool {
	if t.rare().Cancellation == nil {
		return false
	}
	return t.hasActed() && !t.engine.tookEffect(t.saved())
}

func (t liveTask) hasCallOut() bool {
	for i := range t.callCount() {
		if call := t.call(i); call.isOut() && !call.spec.Harmless {
			return true
		}
	}
	return false
}

// heedCancellation reports whether the task must not be run. One whose call has been performed is run.
func (t liveTask) heedCancellation() (stopped bool) {
	switch {
	case t.rare().Cancellation == nil, t.isDecided(), t.hasActed():
		return false
	case t.canFail():
		t.decide(cancelled)
	default:
		// It is run, and Make binds nothing. A restart can only so find that the rules have changed under its call.
		t.stopWaiting()
		return false
	}
	return true
}
