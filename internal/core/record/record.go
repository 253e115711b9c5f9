// Package record shows what the engine keeps of a task, in an application's own words:
// its record, its timeline, its attempts at calls and its incidents.
package record

import (
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// The states of a task that has not ended.
const (
	Pending = engine.Pending
	InDoubt = engine.InDoubt
)

// Record is a task and what has become of it so far.
type Record struct {
	wire.Task
	// Created is no part of the record. It is set in the answer to the one request that
	// admitted the task.
	Created bool
	// Incidents is no part of it either. It counts the task's, open and closed, in the answer to a read
	// or a resend. Unless it is zero, the record may be wrong.
	Incidents int
	// Override is set in the same answers, if the task was rejected and has one. It is the last, if that has been overridden in turn.
	Override *Record

	app *app.Definition
}

// Resolution is a person's word on a call that was in doubt.
type Resolution struct {
	Call      string    `json:"call"`
	Performed bool      `json:"performed"`
	By        string    `json:"by"`
	Why       string    `json:"why"`
	At        time.Time `json:"at"`
}

// State returns Pending, InDoubt or the task's result.
func (r *Record) State() string {
	if r.EndedMs != 0 {
		return r.Result
	}
	for _, call := range r.Calls {
		if call.Binding.GetInDoubt() {
			return InDoubt
		}
	}
	return Pending
}

// FinalReason is empty until the task has ended. Under total ordering, one that is decided may still wait for its turn.
func (r *Record) FinalReason() string {
	if r.EndedMs == 0 {
		return ""
	}
	return r.Reason
}

// AdmittedAt returns the cell's time when it admitted the task.
func (r *Record) AdmittedAt() time.Time { return time.UnixMilli(r.AdmittedMs).UTC() }

// Subject returns whom or what the task is about, or "".
func (r *Record) Subject() string { return r.app.Subject(r.Request) }

// Resolved lists what people have said of the task's calls.
func (r *Record) Resolved() (all []Resolution) {
	for _, kept := range r.Resolutions {
		all = append(all, Resolution{
			Call: kept.Reply.GetCall(), Performed: len(kept.Reply.GetBody()) > 0, By: kept.By, Why: kept.Why, At: time.UnixMilli(kept.AtMs).UTC(),
		})
	}
	return all
}
