// Package hl7 is the HL7 v2 front door: RDE and OMP messages, over MLLP, become
// orders at the service.
//
// It remembers nothing, not even MSH-10. An order is known by its hospital and
// id alone, which is what makes any message safe to send again, to any replica.
// It logs nothing that a message holds.
package hl7

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/mllp"
	"larchfield.example/unidose/pharmacy"
)

const (
	maxMessageBytes = 256 << 10
	maxOrders       = 64 // in one message
	// maxOwed bounds a connection's messages that have had a CA and await the rest.
	maxOwed = 32

	// A connection is closed when its next message takes this long to arrive:
	// maxStranger until it has shown a token, and then maxIdle.
	maxStranger = time.Minute
	maxIdle     = time.Hour
	maxWrite    = 30 * time.Second
)

// Limits have room for about 1,500 senders, who may all stay connected while idle.
var Limits = gate.Limits{
	Strangers: 1024, StrangerBytes: 16 << 20, Grace: 250 * time.Millisecond, Patience: maxStranger,
	MemberBytes: 64 << 20,
}

// exchangeBytes estimates the memory of a message that has been parsed, and of the
// goroutine that waits for its orders.
func exchangeBytes(frame []byte) int { return 8<<10 + 4*len(frame) }

// Service is what the door needs of service.Service.
type Service interface {
	Place(ctx context.Context, grant access.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, error)
	NoteRefusal(err error, grant access.Grant, what, hospital, patient, orderID string)
}

// Door is safe for concurrent use.
type Door struct {
	service Service
	keeper  *access.Keeper
	sites   sites
}

// New returns a door that reads messages as the deployment's sites and vocabularies say.
func New(service Service, keeper *access.Keeper, deployment *config.Deployment) (*Door, error) {
	sites, err := newSites(deployment)
	if err != nil {
		return nil, err
	}
	return &Door{service, keeper, sites}, nil
}

// Serve takes messages until ctx ends, and closes the listener. The listener must
// add TLS, because messages carry tokens, and should have a gate with Limits beneath it.
func (d *Door) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			connections.Go(func() { d.attend(ctx, socket) })
		case ctx.Err() != nil:
			return
		default: // such as a lack of file descriptors, which passes
			slog.Warn("cannot accept an MLLP connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// attend takes a connection's messages one at a time, so that their orders get
// their positions in the order sent.
func (d *Door) attend(ctx context.Context, socket net.Conn) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	var owed errgroup.Group
	owed.SetLimit(maxOwed)
	defer owed.Wait()

	gated := gate.Of(socket)
	ctx = gate.WithConn(ctx, socket)
	reader := mllp.NewReader(socket, maxMessageBytes)
	for patience := maxStranger; ; patience = maxIdle {
		_ = socket.SetDeadline(time.Now().Add(patience)) // It fails only if the read will.
		frame, err := reader.Next()
		if err != nil && !errors.Is(err, mllp.ErrTooLong) {
			return
		}
		x := d.open(socket, frame, err != nil)
		if gated.Digested(); x.known {
			gated.Admit(x.grant.Name)
		}
		if x.header.Field(9) == "ACK" && patience == maxIdle {
			continue // Senders acknowledge our ACKs, and to answer could start a loop.
		}
		held := exchangeBytes(frame)
		gated.Hold(held)
		if send(socket, x.answer(ctx)); x.owesOutcome {
			owed.Go(func() error {
				defer gated.Release(held)
				send(socket, x.outcome(ctx))
				return nil
			})
		} else {
			gated.Release(held)
		}
		if !x.known {
			return
		}
	}
}

// send writes an ACK, if there is one, in one piece: some senders read only once.
func send(socket net.Conn, ack []byte) {
	if ack == nil {
		return
	}
	_ = socket.SetWriteDeadline(time.Now().Add(maxWrite)) // It fails only if the write will.
	if _, err := socket.Write(mllp.Append(nil, ack)); err != nil {
		socket.Close()
	}
}
