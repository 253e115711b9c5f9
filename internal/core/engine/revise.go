package engine

import (
	"bytes"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/docket"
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
	claim := planning.Claim{State: r.State, Key: r.Key}
	switch refusal := e.Serves(r.Tenant); {
	case refusal != Accepted:
		return Receipt{Refusal: refusal, Owner: e.Owner(r.Tenant)}
	case !docket.IsTable(r.State):
		return Receipt{Refusal: Malformed}
	case e.checkDate(r.Tenant, r.DatedNs) == TooNew:
		return Receipt{Refusal: TooNew, TimelyUS: r.DatedNs/1000 - e.state.Settings.GetAheadMs()*1000}
	}
	if r.State == subjects.Table {
		return e.reviseSubject(r)
	}
	before := e.ReadDocket(r.Tenant, claim)
	verdict := e.rules.Revise(r.State, r.Change, before, e.state.NowMs)
	switch {
	case verdict.Refusal != "":
		return Receipt{Refusal: Conflicts, Why: verdict.Refusal}
	case bytes.Equal(verdict.Terms, before.Terms):
		return Receipt{Record: wire.Marshal(before)}
	case e.homes.Stage(r.Tenant) == wire.Move_FROZEN:
		return Receipt{Refusal: Moving}
	}
	if verdict.Stops {
		for _, task := range e.claimantsOf(r.Tenant, claim) {
			e.stop(task.saved(), &wire.Cancel{By: r.By, Door: r.Door, Why: r.Why})
		}
	}
	e.storeRevision(r, claim, verdict)
	after := e.ReadDocket(r.Tenant, claim)
	after.Revised = true
	return Receipt{Record: wire.Marshal(after)}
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
	e.trail.File(&wire.Event{
		Action: wire.Event_CHANGED, What: r.What, By: r.By, Door: r.Door, Why: r.Why, Tenant: r.Tenant, Subject: verdict.Subject, Id: docket.TrailID(claim),
	}, e.trailTime())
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
