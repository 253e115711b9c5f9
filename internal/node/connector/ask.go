package connector

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// Ask settles one call on a connection of its own, and gives up after CallTime. It returns
// the answer, or else a bad reply if one came. Nothing else was asked, so that is the call's.
// heard says whether any byte came at all. If something that is no answer says that the call was performed,
// proved gets the first such at once, since another question may be told meanwhile that the call is void.
//
// It may reach a system that has restarted, since a question performs nothing.
func (c *Connector) Ask(ctx context.Context, call string, proved func(*BadReply)) (reply *wire.Reply, bad *BadReply, heard bool) {
	ctx, cancel := context.WithTimeout(ctx, c.CallTime)
	defer cancel()
	return c.AskUntilDone(ctx, &batch.Vote{Call: call}, proved, nil)
}

// AskUntilDone is Ask with no limit but the context's, which its caller must end. repeated, if set, is called as a Repeat's quiz is put.
func (c *Connector) AskUntilDone(ctx context.Context, question *batch.Vote, proved func(*BadReply), repeated func()) (reply *wire.Reply, bad *BadReply, heard bool) {
	dial := newDialer(c.System)
	var anyByte atomic.Bool
	system := *c.System
	system.Sockets = 1
	single := &Connector{Application: c.Application, System: &system, CallTime: c.CallTime, opener: c.opener, callee: c.callee, repeated: repeated}
	connection, err := single.dialWith(ctx, func(ctx context.Context) (net.Conn, error) {
		socket, err := dial(ctx)
		return listening{socket, &anyByte}, err
	})
	if err != nil {
		return nil, nil, false
	}
	context.AfterFunc(ctx, connection.Close)
	connection.Send([]*batch.Vote{question})
	reply, bad = awaitAnswer(connection, question.Call, proved)
	return reply, bad, reply != nil || bad != nil || anyByte.Load()
}

// listening is a socket that notes whether anything has been read from it.
type listening struct {
	net.Conn
	heard *atomic.Bool
}

func (l listening) Read(buffer []byte) (int, error) {
	n, err := l.Conn.Read(buffer)
	if n > 0 {
		l.heard.Store(true)
	}
	return n, err
}

func awaitAnswer(connection Connection, call string, proved func(*BadReply)) (*wire.Reply, *BadReply) {
	var garbled *BadReply
	for {
		reply, err := connection.Receive()
		switch bad, isBad := errors.AsType[*BadReply](err); {
		case err == nil && reply.Call == call:
			return reply, nil
		case isBad && bad.provenCall == call && proved != nil:
			proved(bad)
			proved = nil
		case err == nil, isBad && bad.NoAnswer:
		case errors.Is(err, ErrWorn): // An overdue answer may still come.
			connection.Retire()
		case !isBad:
			return nil, garbled
		case bad.Performed && slices.Equal(bad.Calls, []string{call}):
			return nil, bad
		default:
			// A good answer may still follow, unless it would be behind an endless one.
			if garbled = (&BadReply{Calls: []string{call}, Endless: bad.Endless, Why: bad.Why}); bad.Endless {
				return nil, garbled
			}
		}
	}
}
