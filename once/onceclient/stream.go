package onceclient

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"
)

const (
	linesType = "application/x-ndjson"
	// lineEnd follows the body.
	lineEnd = "}\n"
	// maxLines is how many of a stream's lines a replica reads ahead of its answers.
	maxLines = 8192
	// A stream ends after one to two streamIdle without a task. While it lasts, its replica
	// rations the token's reads.
	streamIdle = 2 * time.Second
	// reopenGap is the least time between two streams of one connection.
	reopenGap = time.Second
)

var (
	errStreamEnded  = errors.New("the stream ended before its answer")
	errNotOneAnswer = errors.New("a line of the stream has more than an answer")
)

type answerLine struct {
	Line       int             `json:"line"`
	Status     int             `json:"status"`
	RetryAfter json.Number     `json:"retry_after"`
	Location   string          `json:"location"`
	Body       json.RawMessage `json:"body"`
}

// lineFor returns nil if the task must go in a request of its own.
func (c *Client) lineFor(tenant, id string, body []byte) []byte {
	if c.options.OneByOne || len(body) == 0 || bytes.IndexByte(body, '\n') >= 0 {
		return nil
	}
	words := c.options.Words
	line := append(make([]byte, 0, 128+len(body)), '{')
	line = json.AppendEscape(append(json.AppendEscape(line, words.Tenant, 0), ':'), tenant, 0)
	line = json.AppendEscape(append(json.AppendEscape(append(line, ','), words.Task+"_id", 0), ':'), id, 0)
	return append(append(append(line, `,"body":`...), body...), lineEnd...)
}

// A stream is one request that carries many tasks. It takes them only once the replica has
// accepted it. Until then, or if a proxy stands in its way, each goes in a request of its own.
type stream struct {
	began time.Time

	mu sync.Mutex
	// changed is signalled when there is more to send, or the stream is over.
	changed sync.Cond
	// used says that it has had a task since it was last looked at for idleness.
	accepted, over, used bool
	unsent               bytes.Buffer
	flights              unanswered
}

// streamFor returns the connection's stream, and begins one if it is time to.
func (c *conn) streamFor(authorization string) *stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.stream.Load()
	if s == nil || s.isOver() && time.Since(s.began) > reopenGap {
		s = &stream{began: time.Now(), flights: unanswered{pages: map[int]*page{}}}
		s.changed.L = &s.mu
		c.stream.Store(s)
		go func() { s.fail(c.explain(s.run(c, authorization))) }()
	}
	return s
}

// run returns when the replica ends the stream, or the connection is closed.
func (s *stream) run(c *conn, authorization string) error {
	post := message{Method: http.MethodPost, Path: "/v1/stream", Authorization: authorization}
	response, err := c.send(context.Background(), post, linesType, s)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != linesType {
		return errUnavailable
	}
	s.mu.Lock()
	s.accepted = true
	s.mu.Unlock()
	time.AfterFunc(streamIdle, s.closeIfIdle)

	lines := bufio.NewScanner(response.Body)
	lines.Buffer(make([]byte, 64<<10), maxBodyBytes)
	answer := new(answerLine)
	for lines.Scan() {
		*answer = answerLine{}
		if rest, err := json.Parse(lines.Bytes(), answer, json.DontCopyRawMessage); err != nil || len(rest) > 0 {
			return cmp.Or(err, errNotOneAnswer)
		}
		s.mu.Lock()
		f := s.flights.take(answer.Line)
		s.mu.Unlock()
		if f != nil {
			f.land(Attempt{HTTP: answer.Status, Body: answer.Body, location: answer.Location, retryAfterSeconds: string(answer.RetryAfter)}, true)
		}
	}
	return cmp.Or(lines.Err(), errStreamEnded)
}

// add reports whether the stream has taken the line, and so will land the flight. The line may wait for a flush.
func (s *stream) add(line []byte, f *flight) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.accepted || s.over {
		return false
	}
	s.flights.add(f)
	s.used = true
	s.unsent.Write(line)
	return true
}

func (s *stream) flush() { s.changed.Signal() }

// Read gives the request its body. Lines that came during the last write share the next.
func (s *stream) Read(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.unsent.Len() == 0 {
		if s.over {
			return 0, io.EOF
		}
		s.changed.Wait()
	}
	return s.unsent.Read(p)
}

// Close ends the request's body. The lines that it has taken are still answered.
func (s *stream) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.over = true
	s.changed.Signal()
	return nil
}

func (s *stream) closeIfIdle() {
	s.mu.Lock()
	used := s.used
	s.used = false
	s.mu.Unlock()
	if used {
		time.AfterFunc(streamIdle, s.closeIfIdle)
	} else {
		s.Close()
	}
}

func (s *stream) fail(err error) {
	s.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	for f := range s.flights.takeAll() {
		f.land(Attempt{Err: err}, false)
	}
}

func (s *stream) isOver() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.over
}

// full is false for a nil stream.
func (s *stream) full() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.flights.count >= maxLines
}
