package e2e

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

const (
	linesType = "application/x-ndjson"
	// jwtLeeway is how long a JWT is still taken after it has expired.
	jwtLeeway = 30 * time.Second
)

func lineOf(order history.Request) []byte {
	return fmt.Appendf(nil, `{"hospital":%q,"order_id":%q,"body":%s}`+"\n", order.Hospital, order.OrderID, bodyOf(order))
}

// A stream is an open POST /v1/stream.
type stream struct {
	t       *testing.T
	lines   *io.PipeWriter
	answers *bufio.Scanner
	sent    int
}

func (c *caller) stream(replica string, headers ...string) *stream {
	body, lines := io.Pipe()
	request, _ := http.NewRequestWithContext(c.cell.context(), http.MethodPost, c.cell.member(replica).URL()+"/v1/stream", body)
	request.Header.Set("Authorization", "Bearer "+c.token)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := c.http.Do(request)
	must(c.cell.t, err)
	c.cell.t.Cleanup(func() { lines.Close(); response.Body.Close() })
	if response.StatusCode != http.StatusOK || response.Proto != c.protocol {
		c.cell.t.Fatalf("the stream got %s in %s", response.Status, response.Proto)
	}
	return &stream{t: c.cell.t, lines: lines, answers: bufio.NewScanner(response.Body)}
}

// send returns the line's number.
func (s *stream) send(line []byte) int {
	_, _ = s.lines.Write(line) // A failure shows as a missing answer.
	s.sent++
	return s.sent
}

// next returns line 0 at the end of the response.
func (s *stream) next() (line int, _ answer) {
	if !s.answers.Scan() {
		return 0, answer{err: s.answers.Err()}
	}
	var got struct {
		Line, Status int
		RetryAfter   json.Number `json:"retry_after"`
		Location     string
		OverriddenBy string `json:"overridden_by"`
		Body         json.RawMessage
	}
	must(s.t, json.Unmarshal(s.answers.Bytes(), &got))
	header := http.Header{"Retry-After": {string(got.RetryAfter)}, "Location": {got.Location}, "Unidose-Overridden-By": {got.OverriddenBy}}
	return got.Line, answer{status: got.Status, body: got.Body, header: header}
}

// ask sends a line, and demands that the next answer is to it.
func (s *stream) ask(line []byte) answer {
	s.t.Helper()
	sent := s.send(line)
	answered, got := s.next()
	if answered != sent {
		s.t.Fatalf("after line %d came an answer to line %d: %v", sent, answered, got)
	}
	return got
}

func TestEachLineOfAStreamIsAnsweredAsItsOwnPutWouldBe(t *testing.T) {
	c := startCell(t)
	for _, protocol := range []string{http1, http2} {
		s := c.newCaller(protocol).stream("a2", "Expect", "100-continue")
		good := newOrder("good"+protocol[5:], "p"+protocol[5:], "d0003", 1)
		taken, noQuantity, badName := good, good, good
		taken.Patient, noQuantity.Quantity, badName.OrderID = "other", 0, "a*b"
		for _, order := range []history.Request{good, good, taken, noQuantity, badName} {
			got := insist(func() answer { return c.record("order", order, func() answer { return s.ask(lineOf(order)) }) })
			if want := c.caller.place("a1", order); got.status != want.status || !bytes.Equal(got.body, bytes.TrimSpace(want.body)) {
				t.Errorf("%s: the stream said %v, and a PUT %v", protocol, got, want)
			}
		}
		whole := string(lineOf(good))
		for line, status := range map[string]int{
			"\n": 400, "nonsense\n": 400, whole[:40] + "\n": 400, `{"more":1,` + whole[1:]: 400, `{"hospital":"h1",` + whole[1:]: 400,
			strings.Repeat("x", 200<<10) + "\n": 413,
		} {
			if got := s.ask([]byte(line)); got.status != status {
				t.Errorf("%s: %.50q got %v", protocol, line, got)
			}
		}
		last := s.send(bytes.TrimSpace(lineOf(good)))
		s.lines.Close()
		if line, got := s.next(); line != last || got.status != http.StatusOK {
			t.Errorf("%s: a last line with no newline got %v", protocol, got)
		}
		if line, got := s.next(); line != 0 || got.err != nil {
			t.Errorf("%s: the response did not end with the request: %v", protocol, got)
		}
	}
	if counts := c.audit(); counts.Dispensed != 2 {
		t.Errorf("only the two good orders should be dispensed: %+v", counts)
	}
}

func TestAnOrderThatWaitsHoldsUpNoOtherLineAndGetsIts202(t *testing.T) {
	c := startCell(t)
	done, held := newOrder("done", "p1", "d0003", 1), newOrder("held", "p2", "d0003", 1)
	c.caller.place("a1", done)
	must(t, c.Stop("shim-formulary"))
	patient := c.caller.stream("a1", "Prefer", "wait=120")
	waiting := patient.send(lineOf(held))
	if got := patient.ask(lineOf(done)); got.status != http.StatusOK {
		t.Errorf("the line behind got %v", got)
	}
	if got := c.caller.stream("a2", "Prefer", "wait=0.1").ask(lineOf(held)); got.status != http.StatusAccepted {
		t.Errorf("after its wait, the order got %v", got)
	}
	c.restart("shim-formulary")
	if line, got := patient.next(); line != waiting || got.status != http.StatusOK {
		t.Errorf("line %d got %v", line, got)
	}
	c.caller.place("a1", held)
	c.auditAllAcknowledged()

	c.kill("a3", "a4", "a5")
	if got := patient.ask(lineOf(done)); got.status != http.StatusServiceUnavailable || got.header.Get("Retry-After") != "1" {
		t.Errorf("with no majority, it got %v with %v", got, got.header)
	}
	must(t, c.Stop("a1"))
	if line, got := patient.next(); line != 0 || got.err != nil {
		t.Errorf("a replica that was told to stop did not end its stream: %v", got)
	}
}

func TestATokenIsCheckedForEachLineOfAStream(t *testing.T) {
	var narrow string
	var sign func(access.Role, time.Duration) string
	c := startCell(t, func(d *config.Deployment) {
		var err error
		narrow, err = access.Issue(d.App, d.Dir, "narrow", []string{"h900"}, []access.Role{access.Submitting})
		must(t, err)
		sign = trustIssuer(t, d, "h900")
	})
	own, foreign, late := newOrder("own", "p1", "d0003", 1), newOrder("foreign", "p1", "d0003", 1), newOrder("late", "p1", "d0003", 1)
	foreign.Hospital = "h901"
	c.caller.place("a1", own)

	// The connection is another token's, so that it outlasts the revocation.
	s := c.caller.stream("a1", "Authorization", "Bearer "+narrow)
	if got := s.ask(lineOf(foreign)); got.status != http.StatusForbidden {
		t.Errorf("another hospital's order got %v", got)
	}
	if got := s.ask(lineOf(own)); got.status != http.StatusOK {
		t.Errorf("its own order got %v", got)
	}
	c.revoke(c.laptop(), "narrow")
	if got := s.ask(lineOf(late)); got.status != http.StatusUnauthorized {
		t.Errorf("a revoked token got %v", got)
	}
	eventually(t, func() error {
		got := c.caller.send("a1", http.MethodGet, "/v1/trail?hospital=h901", nil)
		if !bytes.Contains(got.body, []byte("POST /v1/stream")) || !bytes.Contains(got.body, []byte("foreign")) {
			return fmt.Errorf("the trail lacks the refusal: %v", got)
		}
		return nil
	})

	s = c.caller.stream("a1", "Authorization", "Bearer "+sign(access.Submitting, 5*time.Second-jwtLeeway))
	eventually(t, func() error {
		if got := s.ask(lineOf(own)); got.status != http.StatusUnauthorized {
			return fmt.Errorf("a JWT that has expired got %v", got)
		}
		return nil
	})
	c.auditAllAcknowledged()
}
