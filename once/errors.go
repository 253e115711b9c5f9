package once

import (
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

// These are what a [Server] can refuse a client with, besides a [*FieldError] and an
// [*ElsewhereError]. Compare with [errors.Is]. The error that is returned has a text in the
// application's [Words] or [App.Phrases], which is fit for the client to read.
var (
	// ErrUnauthorized says that the token is not valid, or has just ended.
	ErrUnauthorized = access.ErrUnauthorized
	// ErrUnsure says that this replica can't tell just now whether the token is valid.
	// The client should try again.
	ErrUnsure = access.ErrUnsure
	// ErrForbidden says that the token lacks the role, or is not good for the tenant.
	ErrForbidden = service.ErrForbidden
	// ErrNotFound says that no task has the id.
	ErrNotFound = service.ErrNotFound
	// ErrTaken says that a different request has the id.
	ErrTaken = service.ErrTaken
	// ErrRenamed is an ErrTaken for a request that may have come under another id: see [App.Numbers].
	ErrRenamed = service.ErrRenamed
	// ErrCannotTell says that the request may be a resend, or another under the same id. See [App.CheckResend].
	ErrCannotTell = service.ErrCannotTell
	// ErrTooOld and ErrTooNew refuse a new request for its [Plan.Dated]. See [Withdrawal] too.
	ErrTooOld, ErrTooNew = service.ErrTooOld, service.ErrTooNew
	// ErrNotDue and ErrExpired refuse a new request for its [Plan.Valid].
	ErrNotDue, ErrExpired = service.ErrNotDue, service.ErrExpired
	// ErrUnserved refuses a new request of a tenant that no instance of some outside system serves.
	ErrUnserved = service.ErrUnserved
	// ErrTooLate refuses to cancel a task that has taken effect.
	ErrTooLate = service.ErrTooLate
	// ErrOtherTask refuses a cancellation whose particulars are not its task's.
	ErrOtherTask = service.ErrOtherTask
	// ErrNotOverridable and ErrWasCancelled refuse to override a task, for what has become of it.
	ErrNotOverridable, ErrWasCancelled = service.ErrNotOverridable, service.ErrWasCancelled
	// ErrOverloaded says that the cell is full. The client should try again in a second.
	ErrOverloaded = service.ErrOverloaded
	// ErrUnavailable says that this replica can't answer for its cell. The client should
	// try again, at any replica.
	ErrUnavailable = service.ErrUnavailable
	// ErrFailed is never returned. It is the key in [App.Phrases] of what the JSON door
	// says of a task that has failed.
	ErrFailed = service.ErrFailed

	// ErrNoRoute says that an [HTTPDoor] has no route for the request.
	ErrNoRoute = httpdoor.ErrNoRoute
	// ErrTooLarge, ErrCutShort and ErrEncoding come from [Server.ReadBody].
	ErrTooLarge, ErrCutShort, ErrEncoding = httpdoor.ErrTooLarge, httpdoor.ErrCutShort, httpdoor.ErrEncoding
)

// ElsewhereError says that the tenant belongs to the cell in its field Cell, and that
// nothing was admitted here. Over HTTP, the library has set the header Location if it
// knows where that cell is, and the field Located then says so.
type ElsewhereError = service.ElsewhereError
