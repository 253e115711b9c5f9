package connector

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

const (
	// maxDialing keeps a pool's handshakes from overflowing the system's backlog.
	maxDialing = 32
	// maxResponseBytes leaves room for headers around a reply.
	maxResponseBytes = maxMessageBytes + 64<<10
	// A call may wait for a socket, and a renewal may take, this share of a call's time.
	queueShare = 3
)

var errNoSockets = errors.New("every socket has closed")

// pool posts each call over HTTP/1.1, one at a time on each of a fixed set of
// sockets. It does without http.Transport, whose job is to redial and retry.
type pool struct {
	*Connector
	dial dialer
	// renewing has a place for each socket that is being renewed.
	renewing chan struct{}
	// sparing is held by the one socket that may ask on proofWanted. See proveSparingACanary.
	sparing     sync.Mutex
	proofWanted chan chan<- bool
	// queue is closed when the pool is retired, and so is retired.
	queue   chan queued
	retired chan struct{}
	// received is closed once the last socket is, and the queue has been handed back.
	received chan received

	closed, worn context.Context
	close, wear  context.CancelFunc
}

type queued struct {
	vote *batch.Vote
	at   time.Time
}

type received struct {
	reply *wire.Reply
	err   error
}

func (c *Connector) dialHTTP(ctx context.Context, dial dialer) (Connection, error) {
	p := &pool{
		Connector: c, dial: dial, renewing: make(chan struct{}, maxDialing), proofWanted: make(chan chan<- bool),
		queue: make(chan queued, maxUnanswered), retired: make(chan struct{}), received: make(chan received, c.System.Sockets),
	}
	p.closed, p.close = context.WithCancel(context.Background())
	p.worn, p.wear = context.WithCancel(p.closed)

	var serving sync.WaitGroup
	dialing, ctx := errgroup.WithContext(ctx)
	dialing.SetLimit(maxDialing)
	for range CallSockets(c.System) {
		dialing.Go(func() error {
			if p.worn.Err() != nil { // as when a proxy accepts for a system that is down
				return errors.New("a socket closed before the rest were open")
			}
			socket, err := dial(ctx)
			if err == nil {
				serving.Go(func() { p.serve(socket) })
			}
			return err
		})
	}
	if err := dialing.Wait(); err != nil {
		p.Close()
		return nil, err
	}
	serving.Go(p.handBackQueue)
	go func() {
		<-p.worn.Done()
		p.deliver(received{err: ErrWorn})
		serving.Wait()
		close(p.received)
	}()
	return p, nil
}

func (p *pool) Send(votes []*batch.Vote) {
	now := time.Now()
	for _, vote := range votes {
		select {
		case p.queue <- queued{vote, now}:
		default:
			p.Close()
			return
		}
	}
}

func (p *pool) Receive() (*wire.Reply, error) {
	if r, open := <-p.received; open {
		return r.reply, r.err
	}
	return nil, errNoSockets
}

func (p *pool) Retire() {
	close(p.queue)
	close(p.retired)
}

func (p *pool) Close() { p.close() }

func (p *pool) deliver(r received) {
	select {
	case p.received <- r:
	case <-p.closed.Done():
	}
}

// handBackQueue empties the queue of a retired pool, whose sockets may be gone or hung.
func (p *pool) handBackQueue() {
	select {
	case <-p.retired:
		for call := range p.queue {
			p.deliver(received{err: &Unsent{call.vote}})
		}
	case <-p.closed.Done():
	}
}

// mayTake reports whether a socket may write the call now. If not, it hands the call back.
// One that has waited long would leave after its deadline, or be in doubt before its reply.
func (p *pool) mayTake(call queued, socket *idleSocket) bool {
	if !isClosed(socket.stirred) && !hasHungUp(socket.Conn) && time.Since(call.at) <= p.CallTime/queueShare {
		return true
	}
	p.deliver(received{err: &Unsent{call.vote}})
	return false
}

// serve fills one place in the set, with a socket and then with each that renews it.
func (p *pool) serve(socket net.Conn) {
	for socket != nil {
		socket = p.use(socket)
	}
	p.wear()
}

// use gives a socket calls until it ends or is renewed. A call that it has begun to write is
// never handed back, whatever became of it.
func (p *pool) use(socket net.Conn) (renewed net.Conn) {
	limited := &io.LimitedReader{R: socket}
	responses := bufio.NewReader(limited)
	var previous string
	for keepAlive := &p.beforeFirstCall; ; keepAlive = &p.betweenCalls {
		limited.N = maxResponseBytes
		// Reading while idle shows a socket that was closed before it costs a call.
		idle := &idleSocket{
			Conn: socket, responses: responses, previous: previous,
			keepAlive: keepAlive, since: time.Now(), stirred: make(chan struct{}),
		}
		go func() {
			idle.err = awaitResponse(responses) // The next read meets the error again.
			close(idle.stirred)
		}()
		vote, renewed := p.next(idle)
		if vote == nil {
			return renewed
		}
		// A call that hangs keeps its socket, in case the reply is merely late.
		overdue := time.AfterFunc(p.CallTime, p.wear)
		spare := context.AfterFunc(p.closed, func() { socket.Close() })
		reusable := p.closed.Err() == nil && p.post(socket, vote) == nil
		if reusable {
			<-idle.stirred
			reusable, previous = p.readAnswer(responses, limited, vote, previous), vote.Call
		}
		overdue.Stop()
		if !spare() || !reusable {
			socket.Close()
			return nil
		}
	}
}

// post sends no Idempotency-Key, which a proxy could take as leave to retry.
func (p *pool) post(socket net.Conn, vote *batch.Vote) error {
	request, err := http.NewRequest(http.MethodPost, "http://"+p.System.Address+p.System.Path, bytes.NewReader(appendLine(nil, vote)))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "User-Agent": {p.Application}}
	return request.Write(socket)
}

// awaitResponse passes over line ends, which some servers send beyond a body's length.
func awaitResponse(responses *bufio.Reader) error {
	for {
		if next, err := responses.Peek(1); err != nil || next[0] != '\r' && next[0] != '\n' {
			return err
		}
		_, _ = responses.Discard(1) // The byte is in the buffer.
	}
}

func readResponse(responses *bufio.Reader) (response *http.Response, body []byte, err error) {
	for err == nil && (response == nil || response.StatusCode < http.StatusOK) {
		if err = awaitResponse(responses); err == nil {
			response, err = http.ReadResponse(responses, nil)
		}
	}
	if err == nil {
		body, err = io.ReadAll(response.Body)
	}
	return response, body, err
}

func isSuccess(response *http.Response) bool {
	return response.StatusCode == http.StatusOK || response.StatusCode == http.StatusCreated
}

// readAnswer needs nothing in a bad response to know whose it is: a socket has one call out.
//
// But it reads on after a reply to the socket's previous call, which came twice or late. Were that
// taken for this call's, each later call on the socket would get the one before's, and be in doubt.
func (p *pool) readAnswer(responses *bufio.Reader, limited *io.LimitedReader, vote *batch.Vote, previous string) (reusable bool) {
	response, body, err := readResponse(responses)
	for err == nil && previous != vote.Call && p.passOn(response, body, previous) {
		response, body, err = readResponse(responses)
	}
	calls := []string{vote.Call}
	switch {
	case limited.N <= 0:
		p.deliver(received{err: &BadReply{Calls: calls, Endless: true, Why: errEndless}})
		return false
	case err != nil:
		p.deliver(received{err: &BadReply{Calls: calls, NoAnswer: true, Why: errors.New("no whole HTTP response came")}})
		return false
	case !isSuccess(response):
		p.deliver(received{err: &BadReply{Calls: calls, NoAnswer: true, Why: fmt.Errorf("its status is %d", response.StatusCode)}})
	default:
		reply, err := decodeBody(body, vote)
		p.deliver(received{reply, err})
	}
	return !response.Close
}

// passOn reports whether a response answers the socket's previous call, and if so delivers its reply.
func (p *pool) passOn(response *http.Response, body []byte, previous string) bool {
	if !isSuccess(response) {
		return false
	}
	late, bad := DecodeLine(body)
	if bad != nil || late.Call != previous {
		return false
	}
	if len(late.Body) > 0 { // A void out of place may be another call's, under the wrong id. It can be asked for again.
		p.deliver(received{reply: late})
	}
	return true
}

func decodeBody(body []byte, vote *batch.Vote) (*wire.Reply, error) {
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
