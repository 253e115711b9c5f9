package chaos

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync"
)

// A route is one direction between two nodes.
type route struct{ from, to string }

func (r route) back() route { return route{r.to, r.from} }

// A network carries every connection between nodes through a proxy.
//
// A cut route is a black hole as TCP sees one: nothing arrives, not even the
// news of a close, and after the healing it all arrives late. That includes the
// bytes of a sender that has died since.
type network struct {
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu      sync.Mutex
	changed *sync.Cond
	// cuts counts the faults that have cut each route.
	cuts map[route]int
	// lossy says, for some senders, whether their next reply is lost.
	lossy map[string]func() bool
	// open has the far end of each connection, with the name of the node there.
	open map[net.Conn]string
}

func newNetwork() *network {
	n := &network{cuts: map[route]int{}, lossy: map[string]func() bool{}, open: map[net.Conn]string{}}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.changed = sync.NewCond(&n.mu)
	return n
}

func (n *network) close() {
	n.change(n.stop)
	n.workers.Wait()
}

func (n *network) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	n.changed.Broadcast()
}

func (n *network) cut(routes []route) (heal func()) {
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

// loseReplies drops each reply from the node for which lose returns true.
func (n *network) loseReplies(from string, lose func() bool) (heal func()) {
	n.change(func() { n.lossy[from] = lose })
	return func() { n.change(func() { delete(n.lossy, from) }) }
}

// reset breaks the connections that were made to the node.
func (n *network) reset(to string) {
	n.change(func() {
		for conn, name := range n.open {
			if name == to {
				conn.Close()
			}
		}
	})
}

// proxy returns an address that leads along the route to target. With a framing,
// some of its replies can be lost whole.
func (n *network) proxy(along route, target string, next framing) (address string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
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
func (n *network) join(near net.Conn, along route, target string, next framing) {
	defer near.Close()
	far, err := net.Dial("tcp", target)
	if err != nil {
		n.awaitOpen(along.back())
		return
	}
	hangUp := func() { near.Close(); far.Close() }
	defer hangUp()
	defer context.AfterFunc(n.ctx, hangUp)()
	n.change(func() { n.open[far] = along.to })
	defer n.change(func() { delete(n.open, far) })

	var replies io.Reader = far
	if next != nil {
		replies = &lossyReader{stream: bufio.NewReaderSize(far, chunkBytes), next: next, lost: func() bool { return n.loses(along.to) }}
	}
	var pumps sync.WaitGroup
	pumps.Go(func() { n.pump(along, near, far) })
	pumps.Go(func() { n.pump(along.back(), replies, near) })
	pumps.Wait()
}

const chunkBytes = 64 << 10

// pump leaves a failed write alone: that news must come by the other route.
func (n *network) pump(along route, from io.Reader, to net.Conn) {
	chunk := make([]byte, chunkBytes)
	for {
		length, err := from.Read(chunk)
		n.awaitOpen(along)
		if err != nil {
			to.Close()
			return
		}
		if _, err := to.Write(chunk[:length]); err != nil {
			return
		}
	}
}

func (n *network) awaitOpen(along route) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cuts[along] > 0 && n.ctx.Err() == nil {
		n.changed.Wait()
	}
}

func (n *network) loses(from string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.lossy[from] != nil && n.lossy[from]()
}
