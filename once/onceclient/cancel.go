package onceclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Cancellation says who first cancelled a task, when and why.
type Cancellation struct {
	// By is the name of their token.
	By  string    `json:"by"`
	Why string    `json:"why"`
	At  time.Time `json:"at"`
	// Unknown says that the id has no task now. So nothing is known of the past: one whose record has expired may have taken effect.
	Unknown bool `json:"unknown,omitempty"`
}

var (
	// ErrTooLate says that a task could not be cancelled, because it has taken effect.
	ErrTooLate = errors.New("it is too late to cancel")
	// ErrUnsettled says that a cancellation, or a change that stops tasks, is stored, and that a call was still out or in doubt
	// when the wait ended. The task makes no other call, and is cancelled if that one proves void.
	ErrUnsettled = errors.New("it is stored, but a call is still out or in doubt")
)

// Cancel stops the task with that id, even if it has yet to arrive. It returns no error only once
// the task is sure to change nothing more, and unless it is Unknown to have changed nothing.
// While a call of the task is out or in doubt,
// it waits until ctx ends. Compare its error with [ErrTooLate] and [ErrUnsettled]. It is safe to repeat.
func (c *Client) Cancel(ctx context.Context, tenant, id, why string) (Cancellation, error) {
	type answer struct {
		Cancellation
		State State `json:"state"`
	}
	got, err := PutUntil(ctx, c, c.taskPath(tenant, id)+"/cancellation", map[string]string{"why": why}, func(a *answer) bool { return a.State != Pending })
	if problem, refused := errors.AsType[*Problem](err); refused && problem.Status == http.StatusConflict {
		return Cancellation{}, tooLateError{problem}
	}
	return got.Cancellation, err
}

// PutUntil is [Client.Do] for a PUT that is stored at once, and may take a while to settle. It sends that again until
// an answer is settled. After an answer that was not, any error is also an [ErrUnsettled].
func PutUntil[A any](ctx context.Context, c *Client, path string, in any, isSettled func(*A) bool) (none A, _ error) {
	sent, err := c.newRequest(http.MethodPut, path, in)
	if err != nil {
		return none, err
	}
	for stored := false; ; stored = true {
		var answer A
		began := time.Now()
		sent.atOnce = !stored // Or ctx could end during the replica's wait, with no word that it is stored.
		err := c.resend(ctx, request{message: sent, repeatable: true}, &answer)
		if err == nil && isSettled(&answer) {
			return answer, nil
		}
		if err == nil { // A replica that is shutting down answers without waiting.
			stored, err = true, c.pause(ctx, minBackoff-time.Since(began))
		}
		if err != nil && stored {
			return none, fmt.Errorf("%w: %w", ErrUnsettled, err)
		}
		if err != nil {
			return none, err
		}
	}
}

// tooLateError is an ErrTooLate in the application's words.
type tooLateError struct{ problem *Problem }

func (e tooLateError) Error() string { return e.problem.Detail }

func (e tooLateError) Unwrap() []error { return []error{ErrTooLate, e.problem} }
