package onceclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	segment "github.com/segmentio/encoding/json"
	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/exactjson"
)

// attemptTimeout is for a replica that answers pings but not the request. A
// healthy one answers within 10 s, if only to say "pending".
const attemptTimeout = 15 * time.Second

// maxGrace is a replica's usual wait.
const maxGrace = 10 * time.Second

// Attempt is one HTTP exchange, or one line of a stream and its answer, or the finding that no replica could be asked.
type Attempt struct {
	// Replica is the HOST:PORT that was asked, if any.
	Replica    string
	Start, End time.Time
	// HTTP is the answer's status. It is 0, and Err is set, if none came.
	HTTP int
	Body []byte
	Err  error
	// Incidents counts those of the task whose record the answer has.
	Incidents int
	// OverriddenBy is as in that Record.
	OverriddenBy string

	location, retryAfterSeconds, role, cell, cells string
}

func (a *Attempt) clone() *Attempt {
	copied := *a
	copied.Body = bytes.Clone(a.Body)
	return &copied
}

type observerKey struct{}

// WithObserver returns a context whose requests show every attempt to observe,
// on the goroutine that made the request. observe must not change Body.
func WithObserver(ctx context.Context, observe func(Attempt)) context.Context {
	return context.WithValue(ctx, observerKey{}, observe)
}

func observed(ctx context.Context, attempt Attempt) Attempt {
	if attempt.End.IsZero() {
		attempt.End = time.Now()
	}
	if observe, ok := ctx.Value(observerKey{}).(func(Attempt)); ok {
		observe(attempt)
	}
	return attempt
}

// A message is what an attempt sends. It has a JSON body, or none.
type message struct {
	Method, Path, Authorization string
	Body                        []byte
	// line, if set, says the same as a line of a stream.
	line []byte
	// atOnce asks for the answer as it stands, where the replica would wait for a better one. grace is how long
	// it may wait all the same, since a cell with slow disks has no answer at all within a short time.
	atOnce bool
	grace  time.Duration
}

// allowFor gives the next attempt twice the time that a replica took to give up on this one.
func (m *message) allowFor(last *Attempt) {
	if last.HTTP == http.StatusServiceUnavailable {
		m.grace = min(max(m.grace, 2*last.End.Sub(last.Start)), maxGrace)
	}
}

func (c *Client) newRequest(method, path string, in any) (m message, err error) {
	m = message{Method: method, Path: path, Authorization: c.authorization}
	if in == nil {
		return m, nil
	}
	if raw, isRaw := in.(json.RawMessage); isRaw && segment.Valid(raw) { // It may be long, and needs no encoding.
		m.Body = bytes.Clone(raw)
		return m, nil
	}
	if m.Body, err = exactjson.Marshal(exactjson.PointerTo(in)); err != nil {
		// It is a Problem, since any other error tells the caller to send the same again.
		return m, &Problem{Status: http.StatusBadRequest, Detail: "the request was not sent: " + err.Error()}
	}
	return m, nil
}

// decode stores a 2xx answer in out, and turns any other into an error.
func (a *Attempt) decode(out any) error {
	switch {
	case a.Err != nil:
		return a.Err
	case a.HTTP/100 != 2:
		problem := &Problem{}
		_ = json.Unmarshal(a.Body, problem) // the status alone is still worth reporting
		problem.Status, problem.JSON, problem.incidents = a.HTTP, a.Body, a.Incidents
		return problem
	case out == nil:
		return nil
	}
	unmarshal := json.Unmarshal
	switch page := out.(type) {
	case longPage:
		unmarshal, out = segment.Unmarshal, page.into
	case *json.RawMessage:
		unmarshal = segment.Unmarshal
	}
	if err := unmarshal(a.Body, out); err != nil {
		return fmt.Errorf("the answer of %s: %w", a.Replica, err)
	}
	setIncidents(out, a.Incidents)
	if flagged, ok := out.(interface{ SetOverriddenBy(string) }); ok {
		flagged.SetOverriddenBy(a.OverriddenBy)
	}
	return nil
}

func setIncidents(record any, count int) {
	if flagged, ok := record.(interface{ SetIncidents(int) }); ok {
		flagged.SetIncidents(count)
	}
}

// after is the error of a request that was given up, for that reason, after this attempt.
func (a *Attempt) after(why error) error { return &givenUpError{why, a.clone()} }

// A givenUpError is worded only if it is read, since an overload makes very many.
type givenUpError struct {
	why  error
	last *Attempt
}

func (e *givenUpError) Error() string {
	return fmt.Sprintf("%v (last attempt: %v)", e.why, e.last.decode(nil))
}

func (e *givenUpError) Unwrap() error { return e.why }

// retryAfter is the wait that the replica asked for, or a second.
func (a *Attempt) retryAfter() time.Duration {
	seconds, err := strconv.ParseUint(a.retryAfterSeconds, 10, 16)
	if err != nil {
		return time.Second
	}
	return max(time.Duration(seconds)*time.Second, minBackoff)
}

// leavesFateOpen reports whether a task that this attempt submitted may have been admitted, unknown to us.
func (a *Attempt) leavesFateOpen() bool {
	return a.Err != nil && !errors.Is(a.Err, errUnavailable) || a.HTTP >= http.StatusTooManyRequests
}

// speaksForCell is false for a failure, and for a denial: each replica judges some tokens by its
// own clock and keys, so another may have admitted the request.
func (a *Attempt) speaksForCell() bool {
	return a.Err == nil && a.HTTP < http.StatusTooManyRequests && !isDenial(a.HTTP)
}

// defers reports whether the answer is a 202 that says to stay away.
func (a *Attempt) defers() bool { return a.HTTP == http.StatusAccepted && a.retryAfterSeconds != "" }

// metFullLane reports whether a task was refused only because too many that it conflicts with are waiting.
func (a *Attempt) metFullLane() bool { return a.cause() == "lane_full" }

// metOverload reports whether a request was refused because the cell is busy. One whose room for deferred
// tasks is full need not be, and it stays so for as long as a system is away.
func (a *Attempt) metOverload() bool {
	cause := a.cause()
	return a.HTTP == http.StatusTooManyRequests && cause != "lane_full" && cause != "deferred_full" && cause != "disk_full"
}

// cause is empty but for a 429 that gives one.
func (a *Attempt) cause() string {
	if a.HTTP != http.StatusTooManyRequests {
		return ""
	}
	return gjson.GetBytes(a.Body, "cause").Str
}

// A longPage is an answer of which millions of items are read, so it is decoded by a faster library.
type longPage struct{ into any }
