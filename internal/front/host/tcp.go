package host

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/setup/access"
)

// TCPDoor has a port of its own, unless its Address is empty.
type TCPDoor struct {
	Name, Address string
	Limits        gate.Limits
	Attend        func(ctx context.Context, conn *Conn)
}

// Serve gives the listener's connections to the door until ctx ends, and closes the
// listener. That must add TLS, because clients send tokens, and should have a gate beneath it.
func (h *Host) Serve(ctx context.Context, door TCPDoor, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			connections.Go(func() { h.attend(ctx, door, socket) })
		case ctx.Err() != nil:
			return
		default: // such as a lack of file descriptors, which passes
			slog.Warn("cannot accept a connection", "door", door.Name, "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (h *Host) attend(ctx context.Context, door TCPDoor, socket net.Conn) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	defer func() {
		// As with HTTP, one client's message must not stop the replica. The value is left
		// out, since it may hold that message.
		if recover() != nil {
			slog.Error("the application panicked", "in", door.Name, "stack", string(debug.Stack()))
		}
	}()
	door.Attend(gate.WithConn(ctx, socket), &Conn{socket, gate.Of(socket), door.Name, h.Keeper})
}

// Conn is a connection to a TCPDoor. once.Conn explains its methods.
type Conn struct {
	net.Conn
	gated  *gate.Conn
	door   string
	keeper *access.Keeper
}

// Authenticate implements once.Conn.
func (c *Conn) Authenticate(token string) (access.Grant, error) {
	grant, err := c.check(token)
	if grant.Door, grant.Address = c.door, c.RemoteAddr().String(); err == nil {
		c.gated.Admit(grant.Name)
	}
	return grant, err
}

func (c *Conn) check(token string) (access.Grant, error) {
	if secure, ok := c.Conn.(*tls.Conn); ok && token == "" {
		if shown := secure.ConnectionState().PeerCertificates; len(shown) > 0 {
			return c.keeper.CheckCertificate(shown[0])
		}
	}
	return c.keeper.Check(token)
}

// Read implements net.Conn. It pays here too, since one read beneath TLS can bring a hundred messages.
func (c *Conn) Read(p []byte) (int, error) {
	c.gated.Pay()
	n, err := c.Conn.Read(p)
	c.gated.DepositBytes(n)
	if secure, ok := c.Conn.(*tls.Conn); ok && err != nil && !secure.ConnectionState().HandshakeComplete {
		WarnOfHandshake(c.door, "from "+c.RemoteAddr().String()+": "+err.Error())
	}
	return n, err
}

// Digested implements once.Conn.
func (c *Conn) Digested() {
	c.gated.Digested()
	c.gated.DepositMessage()
}

// Hold implements once.Conn.
func (c *Conn) Hold(bytes int) { c.gated.Hold(bytes) }

// Release implements once.Conn.
func (c *Conn) Release(bytes int) { c.gated.Release(bytes) }
