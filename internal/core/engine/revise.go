package engine

import (
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
)

// Package docket has the dockets. This file gives it their revisions, and stops the tasks that those forbid.

// Terms returns a wire.DocketReading with those of a claimed docket, as they were at the task's position.
func (t liveTask) Terms(claim int) (reading []byte, ready bool) {
	return t.Recent(claim, docket.TermsOnly, nil, 0)
}

// Tally returns one with its tally, as the tasks ahead have left that.
func (t liveTask) Tally(claim int) (reading []byte, ready bool) {
	for _, change := range t.engine.pass.changes {
		if change.Claim == claim {
			t.Misused("the rules read a docket's tally after they had set it")
		}
	}
	return t.Get(claim)
}

// revise has a wire.DocketReading as its receipt's Record.
func (e *Engine) revise(r *wire.Revise) Receipt {
	if refusal := e.Serves(r.Tenant); refusal != Accepted {
		return Receipt{Refusal: refusal, Owner: e.Owner(r.Tenant)}
	}
	change, receipt := e.weigh(r)
	switch {
	case receipt.Refusal != Accepted:
		return receipt
	case r.State == subjects.Table:
		return e.reviseSubject(r)
	case r.Bars || change.MayBeATasks(r):
		task := e.cancellable(r.Tenant, r.Key)
		if task.Request == nil && r.Bars {
			e.stop(task, identity.Bar(r.By, r.Door, docket.TrailID(change.Claim), r.Particulars))
		} else if task.Request != nil && change.MayBeATasks(r) && e.matchOf(task, r.Particulars) != identity.NoMatch {
			return Receipt{Refusal: Taken}
		}
	}
	return Receipt{Record: wire.Marshal(e.makeChange(r, change))}
}

// weigh changes nothing. The receipt has the refusal of the revision, which may be nil.
func (e *Engine) weigh(r *wire.Revise) (change docket.Change, _ Receipt) {
	switch {
	case !docket.IsTable(r.GetState()):
		return change, Receipt{Refusal: Malformed}
	case r.State != subjects.Table:
		change.Claim = planning.Claim{State: r.State, Key: r.Key}
		change.Before = e.ReadDocket(r.Tenant, change.Claim)
		change.Before.Named = e.subjects.Standing(r.Tenant, r.Subject)
		change.Verdict = e.rules.Revise(r.State, r.Change, change.Before, e.state.NowMs)
	}
	switch {
	case e.checkDate(r.Tenant, r.DatedNs) == TooNew:
		return change, Receipt{Refusal: TooNew, TimelyUS: r.DatedNs/1000 - e.state.Settings.GetAheadMs()*1000}
	case change.Refusal != "":
		return change, Receipt{Refusal: Conflicts, Why: change.Refusal}
	case change.Alters() && e.homes.Stage(r.Tenant) == wire.Move_FROZEN:
		return change, Receipt{Refusal: Moving}
	}
	return change, Receipt{}
}

// makeChange is for one that weigh has not refused. It returns the docket.
func (e *Engine) makeChange(r *wire.Revise, change docket.Change) *wire.DocketReading {
	if change.Alters() {
		for _, task := range e.claimantsOf(r.Tenant, change.Claim) {
			if change.Stops {
				e.stop(task.saved(), &wire.Cancel{By: r.By, Door: r.Door, Why: r.Why})
			}
		}
		e.storeRevision(r, change.Claim, change.Verdict)
	}
	after := e.ReadDocket(r.Tenant, change.Claim)
	after.Revised = change.Alters()
	return after
}

func (e *Engine) storeRevision(r *wire.Revise, claim planning.Claim, verdict docket.Verdict) {
	var holders []uint64
	for c := range e.lanes.Queue(e.claimLane(r.Tenant, claim)) {
		holders = append(holders, e.lanes.PositionOf(c))
	}
	e.dockets.Revise(e.stateKey(r.Tenant, claim), verdict, e.Moves(r.Tenant), holders)
	e.subjects.NoteWrite(r.Tenant, claim)
	if e.homes.Tenancy(r.Tenant).GetMove() != nil { // Its sweep may have passed the docket, which then goes with this record.
		e.fileNameEntry(r.Tenant, claim.State+"/"+claim.Key, &wire.NameEntry{Revised: &wire.DocketName{State: claim.State, Key: claim.Key}})
	}
	e.trail.File(docket.EventOf(r, claim, verdict.Subject), e.trailTime())
}

// claimantsOf returns the tasks that have yet to let go of a stored value.
func (e *Engine) claimantsOf(tenant string, claim planning.Claim) (tasks []liveTask) {
	lane := e.claimLane(tenant, claim)
	for c := e.lanes.Newest(lane); c != 0; c = e.lanes.Earlier(c) {
		tasks = append(tasks, e.claimant(c))
	}
	for c := range e.lanes.Queue(lane) {
		tasks = append(tasks, e.claimant(c))
	}
	return tasks
}

// ReadDocket returns one as it is now. It changes nothing.
func (e *Engine) ReadDocket(tenant string, claim planning.Claim) *wire.DocketReading {
	reading, subject := e.dockets.Read(tenant, e.stateKey(tenant, claim))
	if reading.Subject = e.subjects.Standing(tenant, subject); claim.State == subjects.Table {
		e.noteUnsettled(reading, tenant, claim.Key)
	}
	for c := range e.lanes.Queue(e.claimLane(tenant, claim)) {
		if task := e.claimant(c); callid.IsFact(task.id()) {
			reading.Lagging = true
		} else if !task.canFail() {
			docket.NoteBusy(reading, task.saved())
		}
	}
	return reading
}
