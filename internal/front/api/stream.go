package api

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/setup/access"
)

const (
	streamRoute = "POST /v1/stream"
	linesType   = "application/x-ndjson"
	// maxLineBytes has room for the longest body, and for the names beside it.
	maxLineBytes = httpdoor.MaxBodyBytes + 1<<10
	// A stream is not read while maxUnanswered of its lines have yet to have their answers
	// written. That is what stops a client which does not read.
	maxUnanswered = 65536
	// Nor is it read while maxRefused of those are lines that the door has refused. Those are answered
	// slowly, and may cost their sender a byte each.
	maxRefused = 1024
	// maxWriteBytes of answers are written without waiting for the rest of their batch.
	maxWriteBytes = 128 << 10
	// The gate is told that a stream holds streamBytes, beside its lines.
	streamBytes = 2*maxLineBytes + 16<<10
	// lastAnswers is how long a stream that has lost its client waits, so that its tasks are still counted.
	lastAnswers = time.Second
)

// A stream is one request that carries many tasks, a line for each, and gets a line for each
// as it ends. One goroutine reads and another writes. Each takes all that is there at the
// moment, so batches grow with the load and a lone task waits for no timer.
type stream struct {
	*api
	request  *http.Request
	conn     *gate.Conn
	pipeline *service.Pipeline
	// unanswered counts the lines that have been read, until their answers are written, and refused those
	// of them that the door has refused. room gets a value after each write.
	unanswered, refused atomic.Int64
	room                chan struct{}

	// The writer has text, with the answers to so many lines, of that weight.
	text          *[]byte
	lines, weight int

	mu sync.Mutex
	// held is what the gate has been told of. Once the stream is over, it is told of no more.
	held int
	over bool
}

// closeAfterStream gives an HTTP/1.1 stream a connection of its own. To keep that for another request, net/http would
// read the whole body before it sent a refusal. And the deadline that ends our last read could end its own read too,
// after which it cancels every request on the connection. In HTTP/2 this header would end the other streams as well.
func closeAfterStream(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close")
	}
}

func (a *api) serveStream(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	switch {
	case !grant.Has(access.Submitting):
		return service.ErrForbidden
	case !hasType(r, linesType):
		return errNotLines
	case gate.From(r.Context()).Crowded():
		gate.From(r.Context()).Charge(gate.RequestCost)
		return service.OverloadedError(engine.CauseToken)
	}
	ctx, cancel := context.WithCancel(r.Context())
	s := &stream{api: a, request: r, conn: gate.From(ctx), room: make(chan struct{}, 1)}
	s.pipeline = a.service.NewPipeline(ctx, a.node, httpdoor.PreferredWait(r), s.hold)
	s.hold(streamBytes)
	defer s.releaseAll()

	// These fail only if the client has gone, which the first read will find too.
	control := http.NewResponseController(w)
	_, _ = control.EnableFullDuplex(), control.SetReadDeadline(time.Time{})
	if strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
		w.WriteHeader(http.StatusContinue)
	}
	w.Header().Set("Content-Type", linesType)
	w.Header().Set("Cache-Control", "no-store")
	_ = control.Flush()

	read := make(chan struct{})
	go func() {
		defer close(read)
		s.read(ctx)
	}()
	s.write(ctx, w, read)
	cancel()
	_ = control.SetReadDeadline(time.Unix(1, 0)) // The body must not be read once we have returned.
	<-read
	return nil
}

func (s *stream) hold(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.over {
		return
	}
	if s.held += bytes; bytes > 0 {
		s.conn.Hold(bytes)
	} else {
		s.conn.Release(-bytes)
	}
}

func (s *stream) releaseAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conn.Release(s.held)
	s.over = true
}

// read returns at the end of the body. A line that an error cuts short is dropped.
func (s *stream) read(ctx context.Context) {
	defer s.pipeline.Send()
	lines := bufio.NewReaderSize(s.request.Body, maxLineBytes)
	// The token may end while the stream lasts, so it is looked at again after every wait.
	var grant *access.Grant
	var denial error
	for number := 1; ; number++ {
		if !hasLine(lines) || s.isFull() {
			s.conn.Digested()
			s.pipeline.Send()
			grant = nil
		}
		line, err := readLine(lines)
		if err != nil && !errors.Is(err, httpdoor.ErrTooLarge) || !s.takePlace(ctx) {
			return
		}
		if grant == nil {
			grant = new(access.Grant)
			*grant, denial = s.guard.Check(s.request)
		}
		task := service.Submission{Number: number, Grant: grant, Err: err}
		if err == nil {
			task.Err = s.parseLine(line, denial, &task)
		} else {
			s.nameLongLine(line, &task)
		}
		if refused := s.pipeline.Add(task); refused {
			s.refused.Add(1)
		}
	}
}

func (s *stream) isFull() bool {
	return s.unanswered.Load() >= maxUnanswered || s.refused.Load() >= maxRefused
}

// takePlace waits for room, and counts one more unanswered line. It reports false once ctx has ended, since
// what is held for a connection that has gone counts against nobody.
func (s *stream) takePlace(ctx context.Context) bool {
	for ctx.Err() == nil {
		if !s.isFull() {
			s.unanswered.Add(1)
			return true
		}
		select {
		case <-s.room:
		case <-ctx.Done():
		}
	}
	return false
}

// write returns once every line has its answer, and either the body has ended or the
// replica is leaving.
func (s *stream) write(ctx context.Context, w http.ResponseWriter, read <-chan struct{}) {
	var giveUp <-chan time.Time
	// Mistakes wait their turn at the gate one at a time, as bad requests do, while other lines go on.
	var mistakes []*service.Submission
	passed := make(chan struct{}, 1)
	awaitTurn := func() {
		s.conn.AwaitChore(ctx)
		passed <- struct{}{}
	}
	gone, leaving := ctx.Done(), s.node.Leaving()
	take := func(task *service.Submission) {
		if task.Err == nil || !s.isMistake(task) {
			s.answer(w, task)
		} else if mistakes = append(mistakes, new(*task)); len(mistakes) == 1 {
			go awaitTurn()
		}
	}
	for s.unanswered.Load() > 0 || read != nil && leaving != nil {
		select {
		case <-s.pipeline.Ready:
			s.pipeline.Collect(take)
		case <-passed:
			s.answer(w, mistakes[0])
			if mistakes = mistakes[1:]; len(mistakes) > 0 {
				go awaitTurn()
			}
		case <-read:
			read = nil
		case <-leaving:
			leaving = nil
		case <-gone:
			gone, giveUp = nil, time.After(lastAnswers)
		case <-giveUp:
			return
		}
		s.flush(w)
	}
}

// answerTexts lets an idle stream keep none.
var answerTexts = sync.Pool{New: func() any { return new([]byte) }}

func (s *stream) answer(w http.ResponseWriter, task *service.Submission) {
	if s.text == nil {
		s.text = answerTexts.Get().(*[]byte)
	}
	if task.Refused {
		s.refused.Add(-1)
	}
	*s.text, s.lines, s.weight = s.appendAnswer(*s.text, task), s.lines+1, s.weight+task.Weight
	if len(*s.text) >= maxWriteBytes {
		s.flush(w)
	}
}

func (s *stream) flush(w http.ResponseWriter) {
	if s.lines == 0 {
		return
	}
	// A client that has gone will ask again. HTTP/2 may then still be reading the text, so that is not used again.
	if _, err := w.Write(*s.text); err == nil {
		*s.text = (*s.text)[:0]
		answerTexts.Put(s.text)
	}
	_ = http.NewResponseController(w).Flush()
	s.hold(-s.weight)
	s.unanswered.Add(int64(-s.lines))
	s.text, s.lines, s.weight = nil, 0, 0
	select {
	case s.room <- struct{}{}:
	default:
	}
}

// isMistake reports whether a line's error is its sender's fault. It also tells the trail of a refusal.
func (s *stream) isMistake(task *service.Submission) bool {
	task.Err = s.service.NoteRefusal(task.Err, *task.Grant, "POST "+s.request.Pattern, task.Tenant, "", task.ID)
	s.noteIfRefused(task.Err, *task.Grant, task.Tenant, task.ID)
	_, redirected := errors.AsType[*service.ElsewhereError](task.Err)
	return !redirected && gate.IsMistake(s.explain(task.Err).Status)
}

// hasLine reports whether a line can be read without waiting.
func hasLine(lines *bufio.Reader) bool {
	buffered, _ := lines.Peek(lines.Buffered())
	return bytes.IndexByte(buffered, '\n') >= 0
}

// readLine skips a line that is too long, and returns its start with httpdoor.ErrTooLarge. The last
// line needs no newline.
func readLine(lines *bufio.Reader) ([]byte, error) {
	line, err := lines.ReadSlice('\n')
	tooLong := err == bufio.ErrBufferFull
	if tooLong {
		line = bytes.Clone(line)
	}
	for err == bufio.ErrBufferFull {
		_, err = lines.ReadSlice('\n')
	}
	switch {
	case err != nil && (err != io.EOF || len(line) == 0):
		return nil, err
	case tooLong:
		return line, httpdoor.ErrTooLarge
	}
	return line, nil
}
