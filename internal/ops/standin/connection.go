package standin

import (
	"net"
	"sync"
)

const (
	maxMessageBytes = 64 << 10
	maxUnsentBytes  = 32 << 20
)

// connection buffers the answers for one caller, so that a caller who stops
// reading delays nobody else.
type connection struct {
	socket net.Conn
	wake   chan struct{}
	done   chan struct{} // closed when the caller has stopped sending

	mu     sync.Mutex
	unsent []byte
}

func newConnection(socket net.Conn) *connection {
	return &connection{socket: socket, wake: make(chan struct{}, 1), done: make(chan struct{})}
}

// send never blocks. It hangs up on a caller who is too far behind.
func (c *connection) send(answer []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.unsent) > maxUnsentBytes {
		c.socket.Close()
		return
	}
	c.unsent = append(c.unsent, answer...)
	signal(c.wake)
}

func (c *connection) writeAnswers() {
	var batch []byte
	for {
		select {
		case <-c.wake:
		case <-c.done:
			return
		}
		c.mu.Lock()
		batch, c.unsent = c.unsent, batch[:0]
		c.mu.Unlock()
		if _, err := c.socket.Write(batch); err != nil {
			c.socket.Close()
			return
		}
	}
}

func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
