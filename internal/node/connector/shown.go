package connector

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/sys/sleep"
)

// A cell takes a set of sockets for one database, but each socket may lead to another. So at a system with settle,
// a set belongs to the first socket that passes a challenge or takes a call. Any other takes calls only once it
// is *shown*: it has been asked to settle the first reply that that one gave, and has repeated it.
//
// A settle may be slow, so sockets are asked only for the calls that wait, and to have one ready. Any socket may take a question.

const (
	// closingTime is how long a server may take to close a socket after one response, if it does so unannounced.
	closingTime = minKeepAlive / 2
	// A socket may take this many times a call's time to be shown, as a slow challenge may.
	showingCalls = 4
	// errorPause follows a question that got an error.
	errorPause = minKeepAlive / 2
)

var errUnshown = errors.New("the answer came on a socket that may lead to another database")

// showsSockets is false where no void is asked for, or where any may be believed.
func (c *Connector) showsSockets() bool { return c.System.Settle && !c.changesNothing }

// An identity says whom a set's calls go to. It is safe for concurrent use.
type identity struct {
	// claimed is closed once the set belongs to a socket, and known once that has given the reply to call. name is its database's, if that was asked.
	claimed, known chan struct{}
	call, name     string
	// offered gets one token, for the socket that is to claim the set. wanted has one for each that is to be asked.
	offered, wanted chan struct{}
	offer           func()
	// handed passes a question to an idle socket that is not shown.
	handed chan queued
	// keepsOpen says that a socket has outlasted its answer. trust follows one of the first sockets that did not.
	keepsOpen atomic.Bool
	trusted   chan struct{}
	trust     func()

	mu sync.Mutex
	// ready counts the shown sockets that are idle, and asking the tokens that are out.
	ready, asking int
	// took is how long the latest answer did.
	took time.Duration
}

func newIdentity(sockets int) *identity {
	id := &identity{claimed: make(chan struct{}), known: make(chan struct{}), trusted: make(chan struct{}), handed: make(chan queued)}
	id.offered, id.wanted = make(chan struct{}, 1), make(chan struct{}, sockets)
	id.offer = sync.OnceFunc(func() { id.offered <- struct{}{} })
	id.trust = sync.OnceFunc(func() { close(id.trusted) })
	return id
}

// claim gives the set to the socket if it is nobody's yet.
func (id *identity) claim(socket *idleSocket) {
	id.mu.Lock()
	defer id.mu.Unlock()
	if !isClosed(id.claimed) {
		socket.shown = true
		close(id.claimed)
	}
}

// isShown takes the first sockets of a server that closes each on trust. None that it has answered on could take a call.
func (id *identity) isShown(socket *idleSocket) bool {
	return socket.shown || socket.isFirst && isClosed(id.trusted)
}

func (id *identity) isRepeatedBy(reply *wire.Reply) bool {
	return reply.Call == id.call && identifies(reply) && nameIn(reply) == id.name
}

func nameIn(answer *wire.Reply) string {
	if !callid.IsStore(answer.Call) {
		return ""
	}
	return gjson.GetBytes(answer.Body, "ref").String()
}

// identifies reports whether only its author could repeat that answer.
func identifies(answer *wire.Reply) bool {
	if callid.IsStore(answer.Call) {
		return nameIn(answer) != ""
	}
	return len(answer.Body) > 0
}

// handOver keeps a question, which may be slow, off the sockets that can take calls. It reports false if no other is idle.
func (p *pool) handOver(call queued) bool {
	if !isForAnySocket(call.vote) {
		return false
	}
	select {
	case p.identity.handed <- call:
		return true
	default:
		return false
	}
}

// queueFor returns where the vote is to wait. A set's first call is offered to one socket.
func (p *pool) queueFor(vote *batch.Vote) chan queued {
	switch {
	case !p.showsSockets():
	case isForAnySocket(vote):
		return p.questions
	case isClosed(p.identity.claimed):
	case vote.Challenge:
		return p.questions
	default:
		p.identity.offer()
	}
	return p.queue
}

// awaited is what an idle socket may take, and the signs that this changes. Any may be nil.
type awaited struct {
	queue, questions, handed <-chan queued
	offered, trusted, wanted <-chan struct{}
}

func (p *pool) awaitedBy(socket *idleSocket) awaited {
	switch id := p.identity; {
	case !p.showsSockets():
		return awaited{queue: p.queue}
	case id.isShown(socket):
		return awaited{queue: p.queue, questions: p.questions}
	case socket.isFirst:
		return awaited{questions: p.questions, handed: id.handed, offered: id.offered, wanted: id.wanted, trusted: id.trusted}
	default:
		return awaited{questions: p.questions, handed: id.handed, offered: id.offered, wanted: id.wanted}
	}
}

// admits reports whether the socket may carry the vote.
func (p *pool) admits(socket *idleSocket, vote *batch.Vote) bool {
	return !p.showsSockets() || vote.IsQuestion() || p.identity.isShown(socket)
}

// noteAnswer takes any that a vote got. It reports whether the cell may hear it, and take it for the word of the whole set.
func (p *pool) noteAnswer(socket *idleSocket, call *exchange, answer *wire.Reply) bool {
	if !p.showsSockets() || isForAnySocket(call.vote) || !identifies(answer) {
		return true
	}
	id := p.identity
	id.claim(socket)
	id.mu.Lock()
	defer id.mu.Unlock()
	if socket.shown && !isClosed(id.known) {
		id.call, id.name, id.took = answer.Call, nameIn(answer), p.CallTime
		if call.vote.Challenge { // A call's reply says nothing of how long a settle takes.
			id.took = time.Since(call.takenAt)
		}
		close(id.known)
	}
	socket.shown = socket.shown || id.isRepeatedBy(answer)
	return id.isShown(socket)
}

// hasShown reports whether a socket that has answered a challenge could take a call.
func (p *pool) hasShown(socket *idleSocket) bool {
	return socket.shown && isClosed(p.identity.known) && !socket.history.isSpent()
}

func isForAnySocket(vote *batch.Vote) bool { return vote.IsQuestion() && !vote.Challenge }

// noteLeaving is for a socket that is to be replaced. If the set is its own and has had no reply, no other could be shown.
func (p *pool) noteLeaving(socket *idleSocket) {
	if socket.shown && !isClosed(p.identity.known) {
		p.wear()
	}
}

// tally counts ready sockets, and has more sockets asked if they are needed. No more are asked
// at once than a system that settles in turn would answer while a call may wait.
func (p *pool) tally(ready int) {
	if !p.showsSockets() {
		return
	}
	id := p.identity
	id.mu.Lock()
	defer id.mu.Unlock()
	id.ready += ready
	if !isClosed(id.known) {
		return
	}
	bearable := max(int(p.CallTime/queueShare/max(id.took, time.Millisecond)), 1)
	for ; id.asking < min(len(p.queue)+1-id.ready, bearable, cap(id.wanted)); id.asking++ {
		id.wanted <- struct{}{}
	}
}

// show is for a socket that has taken a token. It returns the one that goes on in its place, if any.
func (p *pool) show(socket *idleSocket) *idleSocket {
	question := &batch.Vote{Call: p.identity.call, Challenge: true}
	request, err := p.word(p.worn, question)
	if err != nil {
		socket.Close()
		return nil
	}
	asked := &exchange{vote: question, request: request, takenAt: time.Now()}
	if !p.identity.keepsOpen.Load() { // Its successor may have to be trusted, so the two are opened together.
		if socket = p.renewSpent(socket); socket == nil {
			return nil
		}
		asked.successor = p.openSuccessor(question, socket, time.Now().Add(p.CallTime/queueShare))
	}
	response, body := p.ask(socket, asked)
	switch {
	case response == nil:
	case !isSuccess(response) && !response.Close:
		asked.dropSuccessor()
		socket.history.note(question, response, body, false)
		return p.afterError(socket, asked)
	case p.identity.isRepeatedIn(question, response, body):
		socket.shown = true
		socket.history.note(question, response, body, true)
		if asked.successor != nil {
			asked.successor.shown = !p.identity.keepsOpen.Load()
		}
		defer p.identity.noteAsked(asked.takenAt)
		return p.afterShowing(socket, asked, response)
	}
	socket.Close()
	asked.dropSuccessor()
	return nil
}

// ask returns no response unless a whole one came.
func (p *pool) ask(socket *idleSocket, asked *exchange) (response *http.Response, body []byte) {
	ctx, cancel := context.WithTimeout(p.worn, showingCalls*p.CallTime)
	defer cancel()
	spare := context.AfterFunc(ctx, func() { socket.Close() })
	if asked.request.Write(socket) == nil {
		<-socket.stirred
		response, body, _ = p.readPastEarlier(socket, asked.vote.Call, asked.request) // An error leaves no response.
	}
	if !spare() {
		return nil, nil
	}
	return response, body
}

func (id *identity) isRepeatedIn(question *batch.Vote, response *http.Response, body []byte) bool {
	answer, err := envelope{}.reply(question, response, body)
	return err == nil && id.isRepeatedBy(answer)
}

func (id *identity) noteAsked(at time.Time) {
	id.mu.Lock()
	defer id.mu.Unlock()
	id.asking, id.took = id.asking-1, time.Since(at)
}

// afterError leaves the socket to be asked again, since a gateway's 503 says nothing of who is behind it.
func (p *pool) afterError(socket *idleSocket, asked *exchange) *idleSocket {
	sleep.For(p.worn, errorPause)
	p.identity.noteAsked(asked.takenAt)
	p.tally(0)
	if socket.history.isSpent() {
		return p.replace(socket, nil)
	}
	idle := socket.watch(&p.betweenCalls, awaitResponse)
	idle.since = idle.since.Add(-errorPause)
	return idle
}

// afterShowing returns the socket that has just answered, or its successor if the server closes it.
func (p *pool) afterShowing(socket *idleSocket, asked *exchange, response *http.Response) *idleSocket {
	idle := socket.watch(&p.betweenCalls, awaitResponse)
	if !response.Close && p.staysOpen(idle) {
		asked.dropSuccessor()
		return idle
	}
	p.hangUp(idle)
	if !p.isUsable(asked.successor) {
		asked.dropSuccessor()
		return nil
	}
	if socket.isFirst && !p.identity.keepsOpen.Load() {
		p.identity.trust()
	}
	return asked.successor
}

// staysOpen waits to see that only once in a set.
func (p *pool) staysOpen(idle *idleSocket) bool {
	if p.identity.keepsOpen.Load() {
		return true
	}
	select {
	case <-idle.stirred:
	case <-time.After(closingTime):
	}
	if !idle.isOpen() {
		return false
	}
	p.identity.keepsOpen.Store(true)
	return true
}
