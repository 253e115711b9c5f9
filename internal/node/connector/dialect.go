package connector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// These are among the errors of a dialect's request.
var (
	errUnready  = errors.New("no call can be made")
	errUnworded = errors.New("nothing was sent, since the mapping can't word this call")
)

// A dialect is one way to put calls into HTTP.
type dialect interface {
	// ready says why no call could be made now.
	ready(ctx context.Context) error
	// request may wait until ctx ends. The pool adds the host.
	request(ctx context.Context, vote *batch.Vote) (*http.Request, error)
	// reply's error is a *BadReply or a *Declined.
	reply(vote *batch.Vote, response *http.Response, body []byte) (*wire.Reply, error)
	// portBudget returns the one for a new set of sockets.
	portBudget() *portBudget
}

func (c *Connector) dialect() dialect {
	if c.API != nil {
		return c.API
	}
	return envelope{c.System.Path}
}

// envelope posts the objects of the protocol lines.
type envelope struct{ path string }

func (envelope) ready(context.Context) error { return nil }

func (envelope) portBudget() *portBudget { return newPortBudget() }

// request sends no Idempotency-Key, which a proxy could take as leave to retry.
func (e envelope) request(_ context.Context, vote *batch.Vote) (*http.Request, error) {
	request, err := http.NewRequest(http.MethodPost, e.path, bytes.NewReader(appendLine(nil, vote)))
	if err == nil {
		request.URL.Path, request.Header = e.path, http.Header{"Content-Type": {"application/json"}}
	}
	return request, err
}

func (envelope) reply(vote *batch.Vote, response *http.Response, body []byte) (*wire.Reply, error) {
	if !isSuccess(response) {
		return nil, errorResponse(vote, fmt.Errorf("its status is %d", response.StatusCode), response)
	}
	calls := []string{vote.Call}
	reply, err := DecodeLine(body)
	if bad, isBad := errors.AsType[*BadReply](err); isBad {
		return nil, &BadReply{Calls: calls, Performed: bad.Performed && bad.Calls[0] == vote.Call, Body: bad.Body, Why: bad.Why}
	}
	if reply.Call != vote.Call || len(reply.Body) == 0 && len(vote.Request) > 0 {
		return nil, &BadReply{Calls: calls, Why: errors.New("it does not answer what was asked")}
	}
	return reply, nil
}

func isSuccess(response *http.Response) bool {
	return response.StatusCode == http.StatusOK || response.StatusCode == http.StatusCreated
}

func noReply(vote *batch.Vote, why error, wait time.Duration) *Declined {
	return &Declined{vote, &wire.Unsent{NoReply: true, RetryAfterMs: uint32(wait.Milliseconds())}, why}
}

// errorResponse is noReply for an exchange that ended with a response.
func errorResponse(vote *batch.Vote, why error, response *http.Response) *Declined {
	declined := noReply(vote, why, retryAfter(response))
	declined.Report.Rejected = response.StatusCode/100 == 4
	return declined
}

func refused(vote *batch.Vote, why error, wait time.Duration) *Declined {
	return &Declined{vote, &wire.Unsent{Refused: true, RetryAfterMs: uint32(wait.Milliseconds())}, why}
}

// maxRetryAfter keeps the number small. The cell waits for less.
const maxRetryAfter = time.Hour

// retryAfter holds a date against the server's own, since its clock may be wrong.
func retryAfter(response *http.Response) (wait time.Duration) {
	text := response.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		wait = time.Duration(seconds) * time.Second
	} else if until, err := http.ParseTime(text); err == nil {
		wait = time.Until(until)
		if now, err := http.ParseTime(response.Header.Get("Date")); err == nil {
			wait = until.Sub(now)
		}
	}
	return min(max(wait, 0), maxRetryAfter)
}
