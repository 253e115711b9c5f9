package connector

import (
	"context"
	"errors"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Ask settles one call on a connection of its own, and gives up after CallTime. It returns
// the answer, or else a bad reply if one came. Nothing else was asked, so that is the call's.
//
// It may reach a system that has restarted, since a question performs nothing.
func (c *Connector) Ask(ctx context.Context, call string) (*wire.Reply, *BadReply) {
	ctx, cancel := context.WithTimeout(ctx, c.CallTime)
	defer cancel()
	connection, err := c.Dial(ctx)
	if err != nil {
		return nil, nil
	}
	context.AfterFunc(ctx, connection.Close)
	connection.Send([]*wire.Vote{{Call: call}})
	return awaitAnswer(connection, call)
}

func awaitAnswer(connection Connection, call string) (*wire.Reply, *BadReply) {
	var garbled *BadReply
	for {
		reply, err := connection.Receive()
		switch bad, isBad := errors.AsType[*BadReply](err); {
		case err == nil && reply.Call == call:
			return reply, nil
		case err == nil, isBad && bad.NoAnswer:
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
