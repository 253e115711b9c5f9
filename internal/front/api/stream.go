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
	// The gate is told that a stream holds streamBytes, and each unanswered line lineBytes
	// beside its request. A refused line that may be a resend also has a goroutine, for its read.
	streamBytes = 2*maxLineBytes + 16<<10
	lineBytes   = 4 << 10
	readBytes   = 12 << 10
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
	// unanswered has a value for each line that has been read, until its answer is written.
	unanswered chan struct{}

	mu sync.Mutex
	// held is what the gate has been told of.
	held int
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
	s := &stream{
		api: a, request: r, conn: gate.From(ctx), unanswered: make(chan struct{}, maxUnanswered),
		pipeline: a.service.NewPipeline(ctx, a.node, httpdoor.PreferredWait(r)),
	}
	s.hold(streamBytes)
	defer func() { s.conn.Release(s.held) }()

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
	if s.held += bytes; bytes > 0 {
		s.conn.Hold(bytes)
	} else {
		s.conn.Release(-bytes)
	}
}

// weigh notes each line's weight, since its error may have changed by the time that it is answered.
func weigh(batch []*service.Submission) (bytes int) {
	for _, task := range batch {
		if task.Weight = lineBytes + len(task.Request); task.MayBeResent() {
			task.Weight += readBytes
		}
		bytes += task.Weight
	}
	return bytes
}

// read returns at the end of the body. A line that an error cuts short is dropped.
func (s *stream) read(ctx context.Context) {
	lines := bufio.NewReaderSize(s.request.Body, maxLineBytes)
	var batch []*service.Submission
	submit := func() {
		if len(batch) > 0 {
			s.conn.Digested()
			s.hold(weigh(batch))
			s.pipeline.Add(batch...)
			clear(batch)
			batch = batch[:0]
		}
	}
	defer submit()
	for number := 1; ; number++ {
		if !hasLine(lines) || len(s.unanswered) == maxUnanswered {
			submit()
		}
		line, err := readLine(lines)
		if err != nil && !errors.Is(err, httpdoor.ErrTooLarge) {
			return
		}
		select {
		case s.unanswered <- struct{}{}:
		case <-ctx.Done():
			return
		}
		task := &service.Submission{Number: number, Err: err}
		if err == nil {
			task.Err = s.parseLine(s.request, line, task)
		}
		batch = append(batch, task)
	}
}

// write returns once every line has its answer, and either the body has ended or the
// replica is leaving.
func (s *stream) write(ctx context.Context, w http.ResponseWriter, read <-chan struct{}) {
	var text []byte
	var giveUp <-chan time.Time
	// Mistakes wait their turn at the gate one at a time, as bad requests do, while other lines go on.
	var mistakes []*service.Submission
	passed := make(chan struct{}, 1)
	awaitTurn := func() {
		s.conn.AwaitChore(ctx)
		passed <- struct{}{}
	}
	gone, leaving := ctx.Done(), s.node.Leaving()
	for len(s.unanswered) > 0 || read != nil && leaving != nil {
		var batch []*service.Submission
		select {
		case <-s.pipeline.Ready:
			for _, task := range s.pipeline.Collect() {
				if task.Err == nil || !s.isMistake(task) {
					batch = append(batch, task)
				} else if mistakes = append(mistakes, task); len(mistakes) == 1 {
					go awaitTurn()
				}
			}
		case <-passed:
			if batch, mistakes = append(batch, mistakes[0]), mistakes[1:]; len(mistakes) > 0 {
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
		if len(batch) == 0 {
			continue
		}
		if text = text[:0]; cap(text) > maxLineBytes {
			text = nil
		}
		weight := 0
		for _, task := range batch {
			text, weight = s.appendAnswer(text, task), weight+task.Weight
		}
		_, _ = w.Write(text) // A client that has gone will ask again.
		_ = http.NewResponseController(w).Flush()
		s.hold(-weight)
		for range batch {
			<-s.unanswered
		}
	}
}

// isMistake reports whether a line's error is its sender's fault. It also tells the trail of a refusal.
func (s *stream) isMistake(task *service.Submission) bool {
	task.Err = s.service.NoteRefusal(task.Err, task.Grant, "POST "+s.request.Pattern, task.Tenant, "", task.ID)
	_, redirected := errors.AsType[*service.ElsewhereError](task.Err)
	return !redirected && gate.IsMistake(s.explain(task.Err).Status)
}

// hasLine reports whether a line can be read without waiting.
func hasLine(lines *bufio.Reader) bool {
	buffered, _ := lines.Peek(lines.Buffered())
	return bytes.IndexByte(buffered, '\n') >= 0
}

// readLine skips a line that is too long, and returns httpdoor.ErrTooLarge for it. The last
// line needs no newline.
func readLine(lines *bufio.Reader) ([]byte, error) {
	line, err := lines.ReadSlice('\n')
	tooLong := err == bufio.ErrBufferFull
	for err == bufio.ErrBufferFull {
		_, err = lines.ReadSlice('\n')
	}
	switch {
	case err != nil && (err != io.EOF || len(line) == 0):
		return nil, err
	case tooLong:
		return nil, httpdoor.ErrTooLarge
	}
	return line, nil
}
