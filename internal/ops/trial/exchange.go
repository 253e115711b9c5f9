package trial

import (
	"context"
	"errors"
	"fmt"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/connector"
)

var (
	errVoid    = errors.New("the call is void")
	errSilence = errors.New("no answer came in time")
	errUnsent  = errors.New("nothing was sent")
)

// An outcome has either a reply or an error.
type outcome struct {
	call  string
	reply []byte
	err   error
	took  time.Duration
}

func (t *Trial) exchange(ctx context.Context, vote *batch.Vote) outcome {
	return t.prepare(ctx, vote)()
}

// race sends the second vote that long after the first.
func (t *Trial) race(ctx context.Context, first, second *batch.Vote, delay time.Duration) (one, other outcome) {
	sendFirst, sendSecond, done := t.prepare(ctx, first), t.prepare(ctx, second), make(chan outcome)
	go func() { done <- sendFirst() }()
	time.Sleep(delay)
	other = sendSecond()
	return <-done, other
}

// prepare opens a connection for the vote alone, so that no handshake comes between two that race.
func (t *Trial) prepare(ctx context.Context, vote *batch.Vote) (send func() outcome) {
	connection, err := t.Connector.Dial(ctx)
	if err != nil {
		return func() outcome { return outcome{err: fmt.Errorf("%w: %w", errUnsent, err)} }
	}
	return func() outcome {
		ctx, cancel := context.WithTimeout(ctx, t.Patience)
		defer cancel()
		context.AfterFunc(ctx, connection.Close)
		o, sent := outcome{call: vote.Call}, time.Now()
		connection.Send([]*batch.Vote{vote})
		if o.reply, o.err = t.await(connection, vote.Call); o.err != nil && ctx.Err() != nil {
			o.err = errSilence
		}
		o.took = time.Since(sent)
		t.showOutcome(vote, o)
		return o
	}
}

// await reads on after a receipt or an error that answers nothing, as a shim does. The reply may follow it.
func (t *Trial) await(connection connector.Connection, call string) ([]byte, error) {
	for {
		reply, err := connection.Receive()
		bad, isBad := errors.AsType[*connector.BadReply](err)
		switch _, unsent := errors.AsType[*connector.Unsent](err); {
		case errors.Is(err, connector.ErrWorn):
			connection.Retire()
		case unsent:
			return nil, errUnsent
		case isBad && bad.NoAnswer:
			t.say("  (%v, so it reads on)", err)
		case err != nil:
			return nil, err
		case reply.Call != call:
			return nil, errors.New("the answer names another call")
		case len(reply.Body) == 0:
			return nil, errVoid
		default:
			return reply.Body, nil
		}
	}
}
