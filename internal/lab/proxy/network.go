// Package proxy stands in the way of TCP connections on loopback, to cut them, slow them and
// lose replies. It needs no privileges.
package proxy

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"larchfield.example/unidose/internal/sys/sleep"
)

// A Route is one direction between two nodes.
type Route struct{ From, To string }

// Back is the other direction.
func (r Route) Back() Route { return Route{r.To, r.From} }

// A Network carries every connection between nodes through a proxy.
//
// A cut route is a black hole as TCP sees one: nothing arrives, not even the
// news of a close, and after the healing it all arrives late. That includes the
// bytes of a sender that has died since.
type Network struct {
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu      sync.Mutex
	changed *sync.Cond
	// cuts counts the faults that have cut each route.
	cuts map[Route]int
	// delays has the sum of the delays on each route.
	delays map[Route]time.Duration
	// lossy says, for some senders, whether their next reply is lost.
	lossy map[string]func() bool
	// open has the far end of each connection, with the name of the node there.
	open map[net.Conn]string
}

// New returns a network with no routes yet. The caller must Close it.
func New() *Network {
	n := &Network{cuts: map[Route]int{}, delays: map[Route]time.Duration{}, lossy: map[string]func() bool{}, open: map[net.Conn]string{}}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.changed = sync.NewCond(&n.mu)
	return n
}

// Close ends every connection.
func (n *Network) Close() {
	n.change(n.stop)
	n.workers.Wait()
}

func (n *Network) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	n.changed.Broadcast()
}

// Cut holds back all that is sent along the routes.
func (n *Network) Cut(routes []Route) (heal func()) {
	count := func(sign int) {
		n.change(func() {
			for _, route := range routes {
				n.cuts[route] += sign
			}
		})
	}
	count(+1)
	return func() { count(-1) }
}

// Delay makes all that is sent along the routes that much later, a close included.
func (n *Network) Delay(routes []Route, delay time.Duration) (heal func()) {
	add := func(delay time.Duration) {
		n.change(func() {
			for _, route := range routes {
				n.delays[route] += delay
			}
		})
	}
	add(delay)
	return func() { add(-delay) }
}

// LoseReplies drops each reply from the node for which lose returns true.
func (n *Network) LoseReplies(from string, lose func() bool) (heal func()) {
	n.change(func() { n.lossy[from] = lose })
	return func() { n.change(func() { delete(n.lossy, from) }) }
}

// Reset breaks the connections that were made to the node.
func (n *Network) Reset(to string) {
	n.change(func() {
		for conn, name := range n.open {
			if name == to {
				conn.Close()
			}
		}
	})
}

// Open returns an address that leads along the route to target. With a framing,
// some of its replies can be lost whole.
func (n *Network) Open(along Route, target string, next Framing) (address string, err error) {
	return n.OpenAt("127.0.0.1:0", along, target, next)
}

// OpenAt is Open on that address.
func (n *Network) OpenAt(at string, along Route, target string, next Framing) (address string, err error) {
	listener, err := net.Listen("tcp", at)
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	n.workers.Go(func() {
		for n.ctx.Err() == nil {
			if near, err := listener.Accept(); err == nil {
				n.workers.Go(func() { n.join(near, along, target, next) })
			}
		}
	})
	return listener.Addr().String(), nil
}

// join dials at once, even across a cut. Were it to wait, what was sent to one
// life of the target could reach the next, which no real connection allows.
func (n *Network) join(near net.Conn, along Route, target string, next Framing) {
	defer near.Close()
	far, err := net.Dial("tcp", target)
	if err != nil {
		n.awaitOpen(along.Back())
		return
	}
	hangUp := func() { near.Close(); far.Close() }
	defer hangUp()
	defer context.AfterFunc(n.ctx, hangUp)()
	n.change(func() { n.open[far] = along.To })
	defer n.change(func() { delete(n.open, far) })

	var replies io.Reader = far
	if next != nil {
		replies = &lossyReader{stream: bufio.NewReaderSize(far, chunkBytes), next: next, lost: func() bool { return n.loses(along.To) }}
	}
	var pumps sync.WaitGroup
	pumps.Go(func() { n.pump(along, near, far) })
	pumps.Go(func() { n.pump(along.Back(), replies, near) })
	pumps.Wait()
}

const (
	chunkBytes = 64 << 10
	// A sender waits once this many chunks are on their way, as it would for TCP's window.
	windowChunks = 1024
)

// A chunk is what one read gave, or the end of the stream.
type chunk struct {
	bytes []byte
	end   bool
	due   time.Time
}

// pump leaves a failed write alone: that news must come by the other route.
func (n *Network) pump(along Route, from io.Reader, to net.Conn) {
	onTheWay, done := make(chan chunk, windowChunks), make(chan struct{})
	defer close(done)
	n.workers.Go(func() { n.read(along, from, onTheWay, done) })
	for {
		c := <-onTheWay
		if early := time.Until(c.due); early > 0 {
			sleep.For(n.ctx, early)
		}
		n.awaitOpen(along)
		if c.end {
			to.Close()
			return
		}
		if _, err := to.Write(c.bytes); err != nil {
			return
		}
	}
}

// read goes on while earlier chunks wait, so that their delays don't add up. A cut stops
// it, so that the sender's writes soon block.
func (n *Network) read(along Route, from io.Reader, onTheWay chan<- chunk, done <-chan struct{}) {
	buffer := make([]byte, chunkBytes)
	for end := false; !end; {
		length, err := from.Read(buffer)
		end = err != nil
		select {
		case onTheWay <- chunk{bytes.Clone(buffer[:length]), end, time.Now().Add(n.delay(along))}:
			n.awaitOpen(along)
		case <-done:
			return
		}
	}
}

func (n *Network) delay(along Route) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.delays[along]
}

func (n *Network) awaitOpen(along Route) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cuts[along] > 0 && n.ctx.Err() == nil {
		n.changed.Wait()
	}
}

func (n *Network) loses(from string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.lossy[from] != nil && n.lossy[from]()
}
