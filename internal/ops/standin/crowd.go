package standin

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"time"

	"larchfield.example/unidose/internal/node/loop"
)

// readGap lets the calls to a busy crowd gather, so that they share a wake-up.
const readGap = 400 * time.Microsecond

// A crowd reads the plain connections of a stage with many instances, on one thread. Each read brings
// about one call, so to wake a goroutine for it would cost more than the call. Its sockets may be used
// only in its loop's turns, and those may contain a turn of the schedule.
type crowd struct {
	loop   *loop.Loop
	buffer [maxMessageBytes]byte
	heard  bool // in this turn
}

// newCrowd's loop also keeps the schedule's time, so that calls and replies share their wake-ups.
func newCrowd(s *schedule) *crowd {
	c := &crowd{}
	c.loop = loop.New(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.looping = true
	}, func() (more bool, err error) {
		c.keepTime(s)
		return false, nil
	})
	s.loop = c.loop
	return c
}

// keepTime ends each of the loop's turns.
func (c *crowd) keepTime(s *schedule) {
	s.begin()
	if s.now.Sub(s.origin) >= s.ringsAt {
		s.ring()
	}
	s.ringsAt, s.looping = min(s.ringsAt, s.nextRing()), false
	ringsAt, isBusy := s.ringsAt, s.window() >= readGap
	s.end()
	wait := min(ringsAt, time.Since(s.origin)+time.Second) - time.Since(s.origin)
	if c.loop.WakeIn(wait); isBusy {
		c.loop.RestGroup(min(wait, maxWindow))
	} else if c.heard {
		c.loop.RestGroup(readGap)
	}
	c.heard = false
}

// readLines is the server's own, but has the loop do the reading.
func (c *crowd) readLines(ctx context.Context, s *server, from *connection, socket *net.TCPConn) (err error) {
	ended := make(chan error, 1)
	var partial []byte
	c.loop.Call(func() {
		from.polled, err = c.loop.Group().Adopt(socket, func() {
			if err := c.read(ctx, s, from, &partial); err != nil && err != loop.ErrDrained {
				from.polled.Close()
				ended <- err
			}
		})
	})
	if err != nil {
		return err
	}
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		c.loop.Call(from.polled.Close)
		return ctx.Err()
	}
}

// read acts on the whole lines of one read, and keeps the rest in partial.
func (c *crowd) read(ctx context.Context, s *server, from *connection, partial *[]byte) error {
	if c.heard = true; s.isFull() {
		return nil // To wait for room here would hold up the answers that make it.
	}
	kept := copy(c.buffer[:], *partial)
	length, err := from.polled.Read(c.buffer[kept:])
	if err != nil {
		return err
	}
	text := c.buffer[:kept+length]
	whole, lines, _ := wholeLines(text, false)
	if len(text)-whole == len(c.buffer) {
		return bufio.ErrTooLong
	}
	*partial = bytes.Clone(text[whole:])
	return s.takeLines(ctx, from, lines)
}
