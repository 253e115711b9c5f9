package engine

import (
	"larchfield.example/unidose/internal/core/engine/agreed"
	"larchfield.example/unidose/internal/core/engine/ends"
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/proof"
	"larchfield.example/unidose/internal/core/engine/records"
	"larchfield.example/unidose/internal/core/engine/rollcall"
	"larchfield.example/unidose/internal/core/engine/view"
	"larchfield.example/unidose/internal/core/wire"
)

// These lie in the packages below, and are part of what the engine's users see.
type (
	Instance    = instances.Shown
	SlotNumbers = records.SlotNumbers
	Terms       = agreed.Terms
	Agreed      = agreed.Agreed
	Failing     = ends.Failing
	Failures    = ends.Failures
	Edition     = instances.Edition
	EpochsMark  = instances.EpochsMark
	CallCounts  = instances.CallCounts
	Plan        = planning.Plan
	Claim       = planning.Claim
	Validity    = planning.Validity
	Entry       = ondisk.Entry
	View        = view.View
	Export      = view.Export
	Reading     = view.Reading
	List        = view.List
	ListPlace   = view.ListPlace
	ListQuery   = view.ListQuery
)

// So are these.
const (
	LagMS              = present.LagMS
	HoldTicks          = instances.HoldTicks
	Unreadable         = proof.Unreadable
	MaxEvidenceReplies = proof.MaxEvidenceReplies
	ReasonCancelled    = planning.ReasonCancelled
	OtherCells         = rollcall.OtherCells
	Failed             = planning.Failed
	Rejected           = planning.Rejected
	Unexplained        = planning.Unexplained
	OverrideSuffix     = ondisk.OverrideSuffix
	MaxOverrides       = ondisk.MaxOverrides
	Pending            = view.Pending
	InDoubt            = view.InDoubt
	FirstParked        = view.FirstParked
	SweepEnd           = view.SweepEnd
)

// ListTop is above every place in a list.
var ListTop = view.ListTop

// AttemptID returns the id of an attempt, counted from 1, at a task's call.
func AttemptID(task *wire.Task, callName string, attempt uint32) string {
	return ondisk.AttemptID(task, callName, attempt)
}

// RefOf returns the system's own name for what it did, or "" if the reply has none.
func RefOf(reply []byte) string { return proof.RefOf(reply) }
