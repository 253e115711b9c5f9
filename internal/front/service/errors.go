package service

import (
	"cmp"
	"errors"
	"fmt"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/setup/access"
)

// These are for errors.Is. What a method returns may say the same in the application's
// words. It may also return an *app.FieldError, an *ElsewhereError, a *HaltedError, a
// *DeclinedError, or access.ErrUnauthorized for a token that has just ended.
var (
	ErrForbidden            = errors.New("this token does not allow that")
	ErrNotFound             = errors.New("there is no such {task}")
	ErrTaken                = errors.New("{task}_id is taken by a different {task}")
	ErrTooOld               = errors.New("its date is too long ago for a new {task}")
	ErrTooNew               = errors.New("its date is too far ahead")
	ErrUnserved             = errors.New("an outside system has no instance for this {tenant}")
	ErrNotDue               = errors.New("the {task} is not due yet; send it when it is")
	ErrExpired              = errors.New("the time for this {task} has passed")
	ErrTooLate              = errors.New("it is too late to cancel: the {task} has taken effect")
	ErrNotInDoubt           = errors.New("that call is not in doubt")
	ErrReplied              = errors.New("that call was performed, and its reply says otherwise: the list of doubts shows it")
	ErrRedelivered          = errors.New("that call was sent again under its key, more often than this resolution allows for: list it, check the system again, and give its redeliveries")
	ErrOtherInstance        = errors.New("that call went to another instance than this resolution names: check the one that the list of doubts shows, and give it as instance")
	ErrNoIncident           = errors.New("that call has no incident in this cell")
	ErrAlreadyClosed        = errors.New("the incident is closed already, so this note was not kept")
	ErrOutOfStep            = errors.New("the move is not at the stage for that")
	ErrOverloaded           = errors.New("the cell, or this {tenant}'s or this lane's share of it, is full; send it again")
	ErrUnavailable          = errors.New("this replica cannot answer for its cell just now; send it again, to any replica")
	ErrOtherTask            = errors.New("the {task} with that id is not the one that the cancellation describes, so nothing was cancelled")
	ErrNotOverridable       = errors.New("the {task} was not rejected for a reason that can be overridden")
	ErrWasCancelled         = errors.New("the {task} was cancelled, so it can't be overridden")
	ErrCannotTell           = errors.New("it can't be told whether this is a resend of the {task} that has its id, or another: read that record, and give another {task} an id of its own")
	ErrRenamed        error = &wordedError{ErrTaken, "the same {task} may have been sent before under another id"}
	// ErrFailed is only a phrase for doors. A task that has failed has a record like any other.
	ErrFailed = errors.New("the {task} failed, and changed nothing")
)

// A wordedError is one of those above, as the application says it.
type wordedError struct {
	kind error
	text string
}

func (e *wordedError) Error() string { return e.text }

func (e *wordedError) Unwrap() error { return e.kind }

// wordErrors does its work once, since a cell that is overloaded has no time for it.
func wordErrors(definition *app.Definition) map[error]error {
	worded := map[error]error{}
	for _, kind := range []error{ErrNotFound, ErrTaken, ErrTooOld, ErrTooNew, ErrUnserved, ErrNotDue, ErrExpired, ErrOverloaded, ErrTooLate, ErrOtherTask, ErrNotOverridable, ErrWasCancelled, ErrCannotTell, ErrRenamed, ErrFailed} {
		worded[kind] = &wordedError{kind, cmp.Or(definition.Phrases[kind], definition.Say(kind.Error()))}
	}
	return worded
}

// Worded returns one of this package's errors as the application says it.
func (s Service) Worded(kind error) error { return cmp.Or(s.worded[kind], kind) }

// OverloadedError is an ErrOverloaded with its cause, such as engine.CauseLane.
type OverloadedError string

func (e OverloadedError) Error() string {
	return "there is no room just now (" + string(e) + "); send it again"
}

func (e OverloadedError) Unwrap() error { return ErrOverloaded }

// HaltedError is an ErrUnavailable that no other replica of the cell can help with.
type HaltedError struct{ Why string }

func (e *HaltedError) Error() string {
	if e.Why == engine.CallingRoll {
		return "the cell has just started, and is halted (" + e.Why + ") until it has heard from its shims; send it again"
	}
	if e.Why == "" {
		return "the cell has been restored, and needs one more action log from its operator before it can answer this; send it again later"
	}
	return "the cell is halted (" + e.Why + ") and needs its operator; send it again later"
}

func (e *HaltedError) Unwrap() error { return ErrUnavailable }

func (s Service) badField(field, problem string) error {
	return &app.FieldError{Field: field, Problem: s.App.Say(problem)}
}

var refusals = map[engine.Refusal]error{
	engine.Barred:         access.ErrUnauthorized,
	engine.Taken:          ErrTaken,
	engine.TooOld:         ErrTooOld,
	engine.TooNew:         ErrTooNew,
	engine.Unserved:       ErrUnserved,
	engine.Misread:        ErrUnavailable,
	engine.CannotTell:     ErrCannotTell,
	engine.Renamed:        ErrRenamed,
	engine.NotDue:         ErrNotDue,
	engine.Expired:        ErrExpired,
	engine.TooLate:        ErrTooLate,
	engine.NotInDoubt:     ErrNotInDoubt,
	engine.Replied:        ErrReplied,
	engine.Redelivered:    ErrRedelivered,
	engine.OtherInstance:  ErrOtherInstance,
	engine.NoIncident:     ErrNoIncident,
	engine.Moving:         ErrUnavailable,
	engine.OutOfStep:      ErrOutOfStep,
	engine.OtherTask:      ErrOtherTask,
	engine.NoTask:         ErrNotFound,
	engine.NotOverridable: ErrNotOverridable,
	engine.WasCancelled:   ErrWasCancelled,
}

func (s Service) refusal(answer replica.Answer) error {
	switch {
	case answer.Unavailable:
		return ErrUnavailable
	case answer.Refusal == engine.Accepted:
		return nil
	case answer.Refusal == engine.TooOld && answer.Why == engine.MayHaveEnded:
		return &wordedError{ErrTooOld, s.App.Say("the {task} is dated before its cell was restored, and may have been cancelled or have failed in the time that was lost; if it is still wanted, place a new one. If it is new, check its date's clock and time zone")}
	case answer.Refusal == engine.Overloaded:
		return OverloadedError(answer.Why)
	case answer.Refusal == engine.Malformed:
		return s.badField("reply", "lacks a field that the {task} needs")
	case answer.Refusal == engine.Elsewhere:
		return &ElsewhereError{Cell: answer.Cell, tenantWord: s.App.Words.Tenant}
	case answer.Refusal == engine.Moving && answer.Cell != "":
		return &ArrivingError{answer.Cell}
	case answer.Refusal == engine.Halted:
		return &HaltedError{answer.Why}
	case answer.Refusal == engine.Conflicts:
		return &ConflictError{answer.Why}
	case answer.Refusal == engine.Declined:
		return &DeclinedError{answer.Why}
	case answer.Refusal == engine.AlreadyClosed:
		return fmt.Errorf("%w: %s", ErrAlreadyClosed, answer.Why)
	}
	return s.Worded(refusals[answer.Refusal])
}
