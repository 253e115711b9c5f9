package connector

import (
	"bufio"
	"context"
	"errors"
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
	// The cells' windows keep the queue far shorter than this, unless many grow busy at once.
	minQueued, queuedPerSocket = 64, 8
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
	// spilled has the calls for which the queue had no room.
	spilled  chan *batch.Vote
	spilling sync.WaitGroup
	// received is closed once the last socket is, and the queue has been handed back.
	received chan received

	closed, worn context.Context
	close, wear  context.CancelFunc
}

type queued struct {
	vote *batch.Vote
	at   time.Time
}

type exchange struct {
	vote    *batch.Vote
	request *http.Request
}

type received struct {
	reply *wire.Reply
	err   error
}

func (c *Connector) dialHTTP(ctx context.Context, dial dialer) (Connection, error) {
	if err := c.dialect().ready(ctx); err != nil {
		return nil, err
	}
	p := &pool{
		Connector: c, dial: dial, renewing: make(chan struct{}, maxDialing), proofWanted: make(chan chan<- bool), spilled: make(chan *batch.Vote),
		queue: make(chan queued, minQueued+queuedPerSocket*c.System.Sockets), retired: make(chan struct{}), received: make(chan received, c.System.Sockets),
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
	var spilled []*batch.Vote
	for _, vote := range votes {
		select {
		case p.queue <- queued{vote, now}:
		default:
			spilled = append(spilled, vote)
		}
	}
	if spilled != nil {
		p.spilling.Add(1)
		go p.handBackSpilled(spilled)
	}
}

func (p *pool) handBackSpilled(votes []*batch.Vote) {
	defer p.spilling.Done()
	for _, vote := range votes {
		select {
		case p.spilled <- vote:
		case <-p.closed.Done():
		}
	}
}

func (p *pool) Receive() (*wire.Reply, error) {
	select {
	case vote := <-p.spilled:
		return nil, &Unsent{vote}
	case r, open := <-p.received:
		if !open {
			return nil, errNoSockets
		}
		return r.reply, r.err
	}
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
		defer p.spilling.Wait()
		for call := range p.queue {
			p.deliver(received{err: &Unsent{call.vote}})
		}
	case <-p.closed.Done():
	}
}

// take returns the call's exchange if a socket may write it now. If not, it hands the call back.
// One that has waited long would leave after its deadline, or be in doubt before its reply.
func (p *pool) take(call queued, socket *idleSocket) *exchange {
	latest := call.at.Add(p.CallTime / queueShare)
	ctx, cancel := context.WithDeadline(p.closed, latest)
	defer cancel()
	switch request, err := p.word(ctx, call.vote); {
	case err != nil:
		p.deliver(received{err: refused(call.vote, err, 0)}) // An unsent call would come again at once.
	case !socket.isOpen() || time.Now().After(latest):
		p.deliver(received{err: &Unsent{call.vote}})
	default:
		return &exchange{call.vote, request}
	}
	return nil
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
		call, renewed := p.next(idle)
		if call == nil {
			return renewed
		}
		// A call that hangs keeps its socket, in case the reply is merely late.
		overdue := time.AfterFunc(p.CallTime, p.wear)
		spare := context.AfterFunc(p.closed, func() { socket.Close() })
		reusable := p.closed.Err() == nil && call.request.Write(socket) == nil
		if reusable {
			<-idle.stirred
			reusable, previous = p.readAnswer(responses, limited, call, previous), call.vote.Call
		}
		overdue.Stop()
		if !spare() || !reusable {
			socket.Close()
			return nil
		}
	}
}

// word returns a call's request. It is written straight to a socket, so nothing can retry it, as
// http.Transport would one that has an Idempotency-Key.
func (c *Connector) word(ctx context.Context, vote *batch.Vote) (*http.Request, error) {
	request, err := c.dialect().request(ctx, vote)
	if err != nil {
		return nil, err
	}
	if request.Host = c.System.Host(); request.UserAgent() == "" {
		request.Header.Set("User-Agent", c.Application)
	}
	return request, nil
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

// readAnswer needs nothing in a bad response to know whose it is: a socket has one call out.
//
// But it reads on after a reply to the socket's previous call, which came twice or late. Were that
// taken for this call's, each later call on the socket would get the one before's, and be in doubt.
func (p *pool) readAnswer(responses *bufio.Reader, limited *io.LimitedReader, call *exchange, previous string) (reusable bool) {
	vote := call.vote
	response, body, err := readResponse(responses)
	for err == nil && previous != vote.Call && p.passOn(response, body, previous) {
		response, body, err = readResponse(responses)
	}
	switch {
	case limited.N <= 0:
		p.deliver(received{err: &BadReply{Calls: []string{vote.Call}, Endless: true, Why: errEndless}})
		return false
	case err != nil:
		p.deliver(received{err: noReply(vote, errors.New("no whole HTTP response came"), 0)})
		return false
	}
	if response.Request = call.request; p.Witness != nil {
		p.Witness(vote, response.StatusCode, body)
	}
	reply, err := p.dialect().reply(vote, response, body)
	p.deliver(received{reply, err})
	return !response.Close
}

// passOn reports whether a response answers the socket's previous call, and if so delivers its reply.
func (p *pool) passOn(response *http.Response, body []byte, previous string) bool {
	late := p.dialect().lateReply(previous, response, body)
	if len(late.GetBody()) > 0 { // A void out of place may be another call's, under the wrong id. It can be asked for again.
		p.deliver(received{reply: late})
	}
	return late != nil
}
