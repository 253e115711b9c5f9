package loop_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/node/loop"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(ctx context.Context) *loop.Loop {
	l := loop.New(func() {}, func() (bool, error) { return false, nil })
	go l.Run(ctx)
	return l
}

// A pair is a socket that echoes until it fails, and its far end.
type pair struct {
	socket *loop.Socket
	far    net.Conn
	failed chan error
}

func connect(t *testing.T, l *loop.Loop, idle time.Duration) *pair {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	p := &pair{failed: make(chan error, 1)}
	p.far, err = net.Dial("tcp", listener.Addr().String())
	must(t, err)
	t.Cleanup(func() { p.far.Close() })
	near, err := listener.Accept()
	must(t, err)
	l.Call(func() {
		p.socket, err = l.Adopt(near.(*net.TCPConn), idle, func() {
			if _, err := io.Copy(p.socket, p.socket); err != loop.ErrDrained {
				p.socket.Close()
				p.failed <- err
			}
		})
	})
	must(t, err)
	return p
}

func TestEventsRunOneAtATimeAndEachSendersInOrder(t *testing.T) {
	l := run(t.Context())
	var senders sync.WaitGroup
	total := 0
	for _, send := range []func(func()){l.Post, l.Do, l.Post, l.Do} {
		senders.Go(func() {
			next := 0
			for i := range 10_000 {
				send(func() {
					if i != next {
						t.Errorf("event %d ran in the place of %d", i, next)
					}
					next, total = next+1, total+1
				})
			}
		})
	}
	senders.Wait()
	if l.Call(func() {}); total != 40_000 {
		t.Errorf("%d events ran", total)
	}
}

func TestWhatTheFarEndIsSlowToTakeArrivesWholeAndInOrder(t *testing.T) {
	p := connect(t, run(t.Context()), time.Hour)
	sent, got := make([]byte, 24<<20), make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	_, err := p.far.Write(sent)
	must(t, err)
	_, err = io.ReadFull(p.far, got)
	must(t, err)
	if !bytes.Equal(got, sent) {
		t.Error("the echo differs")
	}
}

func TestAFarEndThatNeverReadsIsHungUpOn(t *testing.T) {
	p := connect(t, run(t.Context()), time.Hour)
	for chunk, err := make([]byte, 1<<20), error(nil); err == nil; {
		_, err = p.far.Write(chunk)
	}
	if <-p.failed == nil {
		t.Error("it ended with no error")
	}
}

func TestSilenceIsAnError(t *testing.T) {
	p := connect(t, run(t.Context()), 20*time.Millisecond)
	if err := <-p.failed; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("it ended with %v", err)
	}
}

func TestALoopThatStopsClosesItsSockets(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	l := run(ctx)
	p := connect(t, l, time.Hour)
	stop()
	if _, err := p.far.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the far end got %v", err)
	}
	if l.Call(func() { t.Error("an event ran") }) {
		t.Error("the loop has not stopped")
	}
}

func TestAFlushGoesByATimeThatIsNoOlderThanItsEvents(t *testing.T) {
	var clock, known int
	flushedAt := make(chan int, 1)
	l := loop.New(func() { known = clock }, func() (bool, error) {
		if clock == 0 {
			return false, nil
		}
		flushedAt <- known
		return false, io.EOF
	})
	l.Post(func() { clock = 7 }) // The process is paused in the middle of the turn.
	go l.Run(t.Context())
	if at := <-flushedAt; at != 7 {
		t.Errorf("an event of time 7 was flushed at time %d", at)
	}
}
