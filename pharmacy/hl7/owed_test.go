package hl7

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/mllp"
	"larchfield.example/unidose/pharmacy"
)

// heldDesk admits each order at once, and ends none until released is closed.
type heldDesk struct {
	*fakeDesk
	released chan struct{}
	// resent has it take each order for one that an earlier message admitted.
	resent bool
}

func (d heldDesk) Begin(ctx context.Context, grant once.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, pharmacy.Running, error) {
	if d.resent {
		record, err := d.Place(ctx, grant, order, 0)
		return record, nil, err
	}
	return beginAt(ctx, d, grant, order, wait)
}

func (d heldDesk) Place(ctx context.Context, grant once.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, error) {
	if wait > 0 {
		<-d.released
	}
	return d.fakeDesk.Place(ctx, grant, order, wait)
}

// meteredConn counts what the door holds, as a gate would.
type meteredConn struct {
	net.Conn
	*fixture
	held atomic.Int64
}

func (c *meteredConn) Authenticate(token string) (once.Grant, error) { return c.keeper.Check(token) }
func (c *meteredConn) Digested()                                     {}
func (c *meteredConn) Hold(bytes int)                                { c.held.Add(int64(bytes)) }
func (c *meteredConn) Release(bytes int)                             { c.held.Add(-int64(bytes)) }

func TestOrdersThatAreHeldBackStopAConnectionOnlyAtItsShareOfMemory(t *testing.T) {
	for name, c := range map[string]struct {
		padding, atLeast, sent int
		resent                 bool
	}{
		"short resends":  {0, 3000, 4000, true},
		"long resends":   {250 << 10, 32, 40, true},
		"short messages": {0, 7000, 8500, false},
		"long messages":  {250 << 10, 40, 40, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			synctest.Test(t, func(t *testing.T) {
				desk := heldDesk{f.fakeDesk, make(chan struct{}), c.resent}
				f.service = desk
				ours, theirs := net.Pipe()
				defer ours.Close()
				socket := &meteredConn{Conn: theirs, fixture: f}
				go f.attend(t.Context(), socket)
				frame := func(n int) []byte {
					return f.complete(edit(message("d1"), "o1", fmt.Sprintf("o%04d", n), "MODE", "AL|AL") + "OBX|1|ST|||" + strings.Repeat("x", c.padding))
				}
				go func() {
					for n := range c.sent {
						_, _ = ours.Write(mllp.Append(nil, frame(n)))
					}
				}()
				acks := make(chan string, 2*c.sent)
				go func() {
					reader := mllp.NewReader(ours, maxMessageBytes)
					for ack, err := reader.Next(); err == nil; ack, err = reader.Next() {
						acks <- summary(t, ack)
					}
				}()

				synctest.Wait()
				if held := int(socket.held.Load()); len(acks) < c.atLeast || held > maxOwedBytes+exchangeBytes(frame(0)) {
					t.Errorf("%d messages were accepted, and hold %d bytes", len(acks), held)
				}

				close(desk.released)
				counts := map[string]int{}
				for range 2 * c.sent {
					counts[<-acks]++
				}
				if synctest.Wait(); counts["CA"] != c.sent || counts["AA"] != c.sent || socket.held.Load() != 0 {
					t.Errorf("got %v, and %d bytes are still held", counts, socket.held.Load())
				}
			})
		})
	}
}

// A pacedConn is read no further than a stranger's would be in a flood, until it has shown a token.
type pacedConn struct {
	meteredConn
	read     int
	admitted bool
}

func (c *pacedConn) Authenticate(token string) (once.Grant, error) {
	grant, err := c.meteredConn.Authenticate(token)
	c.admitted = err == nil
	return grant, err
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.read > 40<<10 && !c.admitted {
		return 0, c.Close()
	}
	n, err := c.Conn.Read(p)
	c.read += n
	return n, err
}

func TestALongFirstMessageShowsItsTokenBeforeItHasAllArrived(t *testing.T) {
	f := newFixture(t)
	ours, theirs := net.Pipe()
	defer ours.Close()
	go f.attend(t.Context(), &pacedConn{meteredConn: meteredConn{Conn: theirs, fixture: f}})
	_, _ = ours.Write(mllp.Append(nil, f.complete(message("d1")+"OBX|1|ST|||"+strings.Repeat("x", 250<<10))))
	if ack, err := mllp.NewReader(ours, maxMessageBytes).Next(); err != nil || !strings.Contains(string(ack), "MSA|AA") {
		t.Errorf("it got %q, %v", ack, err)
	}
}
