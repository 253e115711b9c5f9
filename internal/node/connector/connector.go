// Package connector speaks to outside systems. Nothing in it ever retries.
//
// Nor does anything redial: a Connection opens all of its sockets before it is
// given a call, and renews one only while the old is still open. An operator who has
// restarted a system relies on that, to know that no call from before the restart can
// still reach it. An application's own functions are the exception.
package connector

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/callee"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/reach"
)

const (
	dialTimeout = 2 * time.Second
	// maxMessageBytes is how much of a reply that is too long is kept, to learn whose
	// it is and whether its call was performed.
	maxMessageBytes = 4 << 20
	// maxSkippedBytes is how much more is read in search of its end.
	maxSkippedBytes = 256 << 20
)

// ErrWorn says that a Connection is losing its sockets, and that new calls should
// go to another. It goes on with those that it has.
var ErrWorn = errors.New("the connection should be replaced")

// Unsent is the error for a vote that no socket took. No byte of it was written, and none will be.
type Unsent struct{ Vote *batch.Vote }

func (*Unsent) Error() string { return "no socket took the call" }

// Declined is the error for a vote whose exchange is over, and gave no reply. The call may
// still have been performed, unless the report says that it was refused.
type Declined struct {
	Vote *batch.Vote
	// Report says how it ended. The shim's core fills in the fields that name the call.
	Report *wire.Unsent
	// Why quotes nothing that the system sent, so it may be logged.
	Why error
}

func (d *Declined) Error() string { return d.Why.Error() }

// Connection is one connection to an outside system.
type Connection interface {
	// Send queues calls, to be written in order and at most once. It never waits. It may
	// keep the votes but not their slice. A vote that is kept keeps the whole of its batch in memory.
	Send(votes []*batch.Vote)
	// Receive waits for the next reply. After any error but ErrWorn, a *BadReply, an
	// *Unsent or a *Declined, there are no more.
	Receive() (*wire.Reply, error)
	// Retire says, once, that there will be no more Sends, but for a question where calls share a socket.
	// The connection lets go of all that it does not need for the replies that it is owed.
	Retire()
	// Close never waits.
	Close()
}

// Connector makes the connections to one system, in the name of an application.
type Connector struct {
	Application string
	System      *config.System
	// CallTime is longer than a call is expected to take.
	CallTime time.Duration
	// API is set just if the protocol is rest.
	API *API
	// HasStandby says that another shim can make the system's calls.
	HasStandby bool
	// Witness, if set, is shown each HTTP response.
	Witness func(vote *batch.Vote, response *http.Response, body []byte)
	// repeated is as in AskUntilDone.
	repeated func()
	// opener is set just if the protocol is go, and callee just if it is once.
	opener app.Opener
	callee *callee.Callee
	// readOnly says that one of the system's calls is, and changesNothing that all are.
	readOnly, changesNothing bool

	denials denials
	pauses  pauses
	// Servers have one timeout for a socket's first request, and another for the rest.
	beforeFirstCall, betweenCalls keepAlive
}

// Connector returns one for the system.
func (known APIs) Connector(d *config.Deployment, system *config.System) (c *Connector, err error) {
	c = &Connector{Application: d.App.Name, System: system, CallTime: d.TimingOf(system).Call.Duration}
	c.readOnly = slices.ContainsFunc(d.App.Rules.Calls(), func(call engine.CallSpec) bool {
		return call.Harmless && callid.System(call.Name) == system.Name
	})
	c.changesNothing = !slices.ContainsFunc(d.App.Rules.Calls(), func(call engine.CallSpec) bool {
		return !call.Harmless && callid.System(call.Name) == system.Name
	})
	if system.Protocol == config.ProtocolGo {
		c.opener = d.App.Openers[system.Name]
	}
	if system.Protocol == config.ProtocolOnce {
		c.callee = callee.New(d.ID, system)
	}
	c.API, err = known.Of(d, system)
	return c, err
}

// RememberIn names a folder for what is learnt of the system. It must come before the first Dial.
func (c *Connector) RememberIn(dir string) {
	if c.callee != nil {
		c.callee.RememberIn(dir)
	}
}

// Dial connects to the system in its protocol.
func (c *Connector) Dial(ctx context.Context) (Connection, error) {
	return c.dialWith(ctx, newDialer(c.System))
}

func (c *Connector) dialWith(ctx context.Context, dial dialer) (Connection, error) {
	if c.opener != nil || c.callee != nil {
		return c.openFunctions(ctx)
	}
	if c.System.OverHTTP() {
		return c.dialHTTP(ctx, dial)
	}
	socket, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	if c.System.Protocol == config.ProtocolMLLP {
		return newHL7(socket, c.Application, c.System.Name), nil
	}
	return newLines(socket), nil
}

// A dialer opens one socket, and finishes its handshake if it has one.
type dialer func(ctx context.Context) (net.Conn, error)

func newDialer(system *config.System) dialer {
	files := &tlsFiles{system: system}
	return func(ctx context.Context) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		if system.TLS == nil {
			return dialTCP(ctx, system.Address)
		}
		return files.dial(ctx)
	}
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	raw, err := reach.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &socket{TCPConn: raw.(*net.TCPConn)}, nil
}
