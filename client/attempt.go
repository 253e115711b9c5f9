package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/segmentio/encoding/json"
)

const (
	// attemptTimeout is for a replica that answers pings but not the request. A
	// healthy one answers within 10 s, if only to say "pending".
	attemptTimeout = 15 * time.Second
	maxBodyBytes   = 64 << 20
)

// Attempt is one HTTP exchange, or the finding that no replica could be asked.
type Attempt struct {
	// Replica is the HOST:PORT that was asked, if any.
	Replica    string
	Start, End time.Time
	// HTTP is the answer's status. It is 0, and Err is set, if none came.
	HTTP int
	Body []byte
	Err  error

	header http.Header
}

type observerKey struct{}

// WithObserver returns a context whose requests show every attempt to observe,
// on the goroutine that made the request. observe must not change Body.
func WithObserver(ctx context.Context, observe func(Attempt)) context.Context {
	return context.WithValue(ctx, observerKey{}, observe)
}

func observed(ctx context.Context, attempt Attempt) Attempt {
	attempt.End = time.Now()
	if observe, ok := ctx.Value(observerKey{}).(func(Attempt)); ok {
		observe(attempt)
	}
	return attempt
}

type request struct {
	method, path string
	body         []byte
}

func newRequest(method, path string, in any) (r request, err error) {
	r = request{method: method, path: path}
	if in != nil {
		r.body, err = json.Marshal(in)
	}
	return r, err
}

var jsonContentType = []string{"application/json"}

// attempt sends the request exactly once.
func (c *Client) attempt(ctx context.Context, to *replica, conn *http.ClientConn, r request) Attempt {
	attempt := Attempt{Replica: to.address, Start: time.Now()}
	limited, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(limited, r.method, "https://"+to.address+r.path, bytes.NewReader(r.body))
	if err == nil {
		req.Header["Authorization"] = c.authorization
		if r.body != nil {
			req.Header["Content-Type"] = jsonContentType
		}
		err = attempt.exchange(conn, req)
	}
	attempt.Err = err
	return observed(ctx, attempt)
}

func (a *Attempt) exchange(conn *http.ClientConn, req *http.Request) error {
	response, err := conn.RoundTrip(req)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	if err != nil {
		return err
	}
	a.HTTP, a.Body, a.header = response.StatusCode, body, response.Header
	return nil
}

// decode stores a 2xx answer in out, and turns any other into an error.
func (a *Attempt) decode(out any) error {
	switch {
	case a.Err != nil:
		return a.Err
	case a.HTTP/100 != 2:
		problem := &Problem{}
		_ = json.Unmarshal(a.Body, problem) // the status alone is still worth reporting
		problem.Status = a.HTTP
		return problem
	case out == nil:
		return nil
	}
	if err := json.Unmarshal(a.Body, out); err != nil {
		return fmt.Errorf("the answer of %s: %w", a.Replica, err)
	}
	return nil
}

// retryAfter is the wait that the replica asked for, or a second.
func (a *Attempt) retryAfter() time.Duration {
	seconds, err := strconv.ParseUint(a.header.Get("Retry-After"), 10, 16)
	if err != nil {
		return time.Second
	}
	return max(time.Duration(seconds)*time.Second, minBackoff)
}
