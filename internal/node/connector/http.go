package connector

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

const (
	// maxDialing keeps a pool's handshakes from overflowing the system's backlog.
	maxDialing = 32
	// maxResponseBytes leaves room for headers around a reply.
	maxResponseBytes = maxMessageBytes + 64<<10
	// A call may wait for a socket, and a renewal may take, this share of a call's time.
	queueShare = engine.QueueShare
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
	// ports is drawn on by each spent socket that is renewed.
	ports *portBudget
	// emptied counts the places that shouldMakeRoom has been asked to empty.
	emptied atomic.Int64
	// sparing is held by the one socket that may ask on proofWanted. See proveSparingACanary.
	sparing     sync.Mutex
	proofWanted chan chan<- bool
	identity    *identity
	// queue is closed when the pool is retired, and so are questions and retired. At a system with settle, questions has what any socket may take.
	queue, questions chan queued
	retired          chan struct{}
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
	takenAt time.Time
	// successor, unless nil, was opened before the request was written.
	successor *idleSocket
}

type received struct {
	reply *wire.Reply
	err   error
}

func (c *Connector) dialHTTP(ctx context.Context, dial dialer) (Connection, error) {
	if c.denials.standsAside() {
		return nil, errDenied
	}
	if err := c.dialect().ready(ctx); err != nil {
		return nil, err
	}
	p := &pool{
		Connector: c, dial: dial, ports: c.dialect().portBudget(),
		renewing: make(chan struct{}, maxDialing), proofWanted: make(chan chan<- bool), spilled: make(chan *batch.Vote),
		queue: make(chan queued, minQueued+queuedPerSocket*c.System.Sockets), retired: make(chan struct{}), received: make(chan received, c.System.Sockets),
	}
	p.identity, p.questions = newIdentity(c.System.Sockets), make(chan queued, cap(p.queue))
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
		if p.handOver(queued{vote, now}) {
			continue
		}
		select {
		case p.queueFor(vote) <- queued{vote, now}:
		default:
			spilled = append(spilled, vote)
		}
	}
	p.tally(0)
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
	close(p.questions)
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
		for _, queue := range []chan queued{p.queue, p.questions} {
			for call := range queue {
				p.deliver(received{err: &Unsent{call.vote}})
			}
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
	request, err := p.word(ctx, call.vote)
	if err != nil {
		p.decline(call.vote, err)
		return nil
	}
	taken := &exchange{call.vote, request, time.Now(), p.openSuccessor(call.vote, socket, latest)}
	if !socket.isOpen() || time.Now().After(latest) || !p.admits(socket, call.vote) {
		taken.dropSuccessor()
		p.deliver(received{err: &Unsent{call.vote}})
		return nil
	}
	return taken
}

// decline ends a call that got no request. An unsent one would come again at once.
func (p *pool) decline(vote *batch.Vote, why error) {
	declined := refused(vote, why, 0)
	// Each attempt would be refused alike. If no deadline will end that, a person must be shown the call.
	if errors.Is(why, errUnworded) && vote.DeadlineMs == 0 {
		declined = noReply(vote, why, 0)
	}
	p.deliver(received{err: declined})
	// The next dial fails too, which leaves the work to a standby.
	if errors.Is(why, errUnready) {
		p.wear()
	}
}

// serve fills one place in the set, with a socket and then with each that renews it.
func (p *pool) serve(first net.Conn) {
	socket := p.watchNew(first)
	for socket.isFirst = true; socket != nil; {
		var call *exchange
		if call, socket = p.next(socket); call != nil {
			socket = p.use(socket, call)
		}
	}
	p.wear()
}

// use makes a call, and returns the socket for the next, if any. A call that it has begun
// to write is never handed back, whatever became of it.
func (p *pool) use(socket *idleSocket, call *exchange) *idleSocket {
	// A call that hangs keeps its socket, in case the reply is merely late.
	overdue := time.AfterFunc(p.CallTime, func() {
		if !call.vote.Challenge { // Only the shim's core knows how long that may take.
			p.wear()
		}
		call.dropSuccessor()
	})
	spare := context.AfterFunc(p.closed, func() { socket.Close() })
	var response *http.Response
	if p.closed.Err() == nil && call.request.Write(socket) == nil {
		<-socket.stirred
		response = p.readAnswer(socket, call)
	}
	overdue.Stop()
	answered := spare() && response != nil
	if answered && call.vote.Challenge && p.hasShown(socket) {
		return p.afterShowing(socket, call, response)
	}
	if answered && call.vote.Challenge && !socket.shown && p.isUsable(call.successor) {
		socket.Close()
		return call.successor
	}
	if !answered || response.Close {
		socket.Close()
		call.dropSuccessor()
		return nil
	}
	if socket.history.isSpent() {
		return p.replace(socket, call.successor)
	}
	if call.successor != nil {
		p.ports.closesLate.Store(false)
	}
	call.dropSuccessor()
	return socket.watch(&p.betweenCalls, awaitResponse)
}

// word returns a call's request. It is written straight to a socket, so nothing can retry it, as
// http.Transport would one that has an Idempotency-Key.
func (c *Connector) word(ctx context.Context, vote *batch.Vote) (*http.Request, error) {
	if vote.FollowsUp() && c.pauses.holds(vote.Call) {
		return nil, errPaused
	}
	request, err := c.dialect().request(ctx, vote)
	if err != nil {
		return nil, err
	}
	if request.Host = c.System.Host(); request.UserAgent() == "" {
		request.Header.Set("User-Agent", c.Application)
	}
	request.Header.Set("Accept-Encoding", "identity") // With none, a server may choose any.
	return request, nil
}
