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
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/mllp"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/resend"
	"larchfield.example/unidose/pharmacy/settings"
)

const (
	maxMessageBytes = 256 << 10
	maxOrders       = 64 // in one message
	// maxCancellations are still made of a message that has too many orders.
	maxCancellations = 512
	// maxOwedBytes bounds the exchangeBytes of a connection's messages that have had a CA and await
	// the rest. At that it is read no further, which loses no ACK, as the gate's eviction would.
	maxOwedBytes = 32 << 20

	// A connection is closed when its next message takes this long to arrive:
	// maxStranger until it has shown a token, and then maxIdle.
	maxStranger = time.Minute
	maxIdle     = time.Hour
	maxWrite    = 30 * time.Second
)

// limits have room for about 1,500 senders, who may all stay connected while idle.
var limits = once.Limits{
	Strangers: 1024, StrangerBytes: 16 << 20, Grace: 250 * time.Millisecond, Patience: maxStranger,
	MemberBytes: 64 << 20,
}

// exchangeBytes estimates the memory of a message that has been parsed, and of the
// goroutine that waits for its orders.
func exchangeBytes(frame []byte) int { return 8<<10 + 4*len(frame) }

// Service is what the door needs of pharmacy.Service.
type Service interface {
	resend.Prescriber
	Begin(ctx context.Context, grant once.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, pharmacy.Running, error)
	Notify(ctx context.Context, grant once.Grant, hospital string, notice pharmacy.Notice, wait time.Duration) (pharmacy.Noticed, error)
	Terms() *once.Terms
	MaySubmit(grant once.Grant, hospital string) error
	NoteRefusedTask(grant once.Grant, about once.About, reason, detail string)
	NoteRefusal(err error, grant once.Grant, what string, about once.About) error
}

// Door is safe for concurrent use.
type Door struct {
	service Service
	tables  *settings.Tables
	sites   sites
	// ownKeys is the file's text, and ownMark its mark. They count only while this replica knows of none that the cell has.
	ownKeys string
	ownMark uint32
	keyings atomic.Pointer[[]*keying]
	clock   func() time.Time
}

// New returns a door that reads messages as the configuration's sites and vocabularies say.
func New(service Service, tables *settings.Tables) (*Door, error) {
	sites, err := newSites(tables)
	if err != nil {
		return nil, err
	}
	keys := tables.Namings()
	d := &Door{service: service, tables: tables, sites: sites, ownKeys: keys, ownMark: once.MarkOf(keys), clock: time.Now}
	d.keyings.Store(new([]*keying))
	return d, nil
}

// TCP returns the door, for once.Server.OpenTCP.
func (d *Door) TCP() once.TCPDoor {
	return once.TCPDoor{Name: doorName, Port: settings.MLLP, Limits: limits, Attend: d.attend}
}

// attend takes a connection's messages one at a time, so that their orders are
// admitted in the order sent.
func (d *Door) attend(ctx context.Context, socket once.Conn) {
	room := semaphore.NewWeighted(maxOwedBytes)
	defer func() { _ = room.Acquire(ctx, maxOwedBytes) }() // A sender that has closed only its own side still gets each outcome.

	reader := mllp.NewReader(socket, maxMessageBytes)
	reader.Unframed = func() { warnOfFrame(socket, "it was sent outside a frame") }
	// A stranger's bytes queue behind every other's. Whether the token will do is judged once the message is whole.
	reader.Long = func(head []byte) { _, _ = socket.Authenticate(valueOf(parse(head, true).header, 8).String()) }
	for patience := maxStranger; ; patience = maxIdle {
		_ = socket.SetDeadline(time.Now().Add(patience)) // It fails only if the read will.
		frame, err := reader.Next()
		if err != nil && !errors.Is(err, mllp.ErrTooLong) {
			if len(frame) > 0 {
				warnOfFrame(socket, "its connection ended before its frame did")
			}
			return
		}
		p := parse(frame, err != nil)
		if valueOf(p.header, 9).String() == "ACK" && patience == maxIdle {
			socket.Digested()
			continue // Senders acknowledge our ACKs, with no token, and to answer could start a loop.
		}
		x := d.open(ctx, socket.Authenticate, p)
		socket.Digested()
		held := exchangeBytes(frame)
		socket.Hold(held)
		if send(socket, x.answer(ctx)); x.owesOutcome {
			x.owe(ctx, socket, room, held)
		} else {
			socket.Release(held)
		}
		if !x.known {
			return
		}
	}
}

// owe sends the second ACK when it is due, and then releases what is held for the message.
func (x *exchange) owe(ctx context.Context, socket once.Conn, room *semaphore.Weighted, held int) {
	if kept, forgot := x.forgetText(); forgot && kept < held {
		socket.Release(held - kept)
		held = kept
	}
	if room.Acquire(ctx, int64(held)) != nil {
		socket.Release(held)
		return
	}
	x.afterRunning(0, func() {
		defer room.Release(int64(held))
		defer socket.Release(held)
		send(socket, x.outcome(ctx))
	})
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
