package standin

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/alarm"
)

const (
	// maxOwed bounds the messages that have been read and not yet answered. At
	// the limit the server stops reading.
	maxOwed        = 1 << 18
	maxConnections = 4096
	maxSyncGap     = 5 * time.Millisecond
)

// server is the shell around a Model: sockets, the clock and the log file.
type server struct {
	owed     chan struct{} // a semaphore of maxOwed
	unsynced chan struct{} // wakes syncLog

	mu       sync.Mutex
	model    *Model
	log      *fileLog
	schedule schedule
	settlers map[string][]asker // who asked to settle a call under way
	held     []outgoing         // answers that are due, but wait for the disk
}

// Serve runs the stand-in that spec describes, with its action log at logPath,
// until ctx ends or the disk fails. It closes the listener.
func Serve(ctx context.Context, listener net.Listener, spec *config.System, behaviour outside.Model, logPath string) error {
	defer listener.Close()
	log, err := openFileLog(logPath)
	if err != nil {
		return err
	}
	defer log.file.Close()
	s, err := newServer(spec, behaviour, log)
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() {
		listener.Close()
		s.schedule.alarm.Close()
	})
	group.Go(func() error {
		switch spec.Protocol {
		case config.ProtocolHTTP:
			return s.serveHTTP(ctx, listener)
		case config.ProtocolMLLP:
			return accept(ctx, listener, s.readHL7)
		}
		return accept(ctx, listener, s.readLines)
	})
	group.Go(func() error { return s.syncLog(ctx, min(spec.Standin.MinLatency.Duration/4, maxSyncGap)) })
	group.Go(s.keepTime)
	if err := group.Wait(); err != nil {
		return err
	}
	return log.store(log.tail)
}

func newServer(spec *config.System, behaviour outside.Model, log *fileLog) (*server, error) {
	model := NewModel(spec, behaviour, log, randomRef)
	if err := log.replay(model.Restore); err != nil {
		return nil, err
	}
	alarm, err := alarm.New()
	if err != nil {
		return nil, err
	}
	return &server{
		owed: make(chan struct{}, maxOwed), unsynced: make(chan struct{}, 1),
		model: model, log: log, schedule: schedule{alarm: alarm}, settlers: map[string][]asker{},
	}, nil
}

func randomRef() string {
	var ref [8]byte
	rand.Read(ref[:])
	return hex.EncodeToString(ref[:])
}

// A reader acts on a connection's messages, and returns what ended them.
type reader func(ctx context.Context, from *connection) error

func accept(ctx context.Context, listener net.Listener, read reader) error {
	var connections errgroup.Group
	connections.SetLimit(maxConnections)
	defer connections.Wait()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			if !connections.TryGo(func() error { attend(ctx, socket, read); return nil }) {
				socket.Close()
			}
		case ctx.Err() != nil:
			return nil
		default: // such as a lack of file descriptors, which passes
			slog.Warn("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// attend reads a connection until it ends or breaks the protocol. The calls that
// it delivered are performed all the same.
func attend(ctx context.Context, socket net.Conn, read reader) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	from := newConnection(socket)
	defer close(from.done)
	go from.writeAnswers()
	if err := read(ctx, from); !errors.Is(err, io.EOF) && ctx.Err() == nil {
		slog.Warn("closing a connection", "from", socket.RemoteAddr(), "error", err)
	}
}

func (s *server) keepTime() error {
	for s.schedule.alarm.Wait() {
		s.mu.Lock()
		s.schedule.runDue()
		s.mu.Unlock()
	}
	return nil
}

// syncLog stores the log in groups. The gap between them is a small part of the
// least latency, so a line is normally on disk well before its reply is due.
func (s *server) syncLog(ctx context.Context, gap time.Duration) error {
	for {
		select {
		case <-s.unsynced:
		case <-ctx.Done():
			return nil
		}
		s.mu.Lock()
		lines := s.log.tail
		s.mu.Unlock()
		if len(lines) == 0 {
			continue
		}
		began := time.Now()
		if err := s.log.store(lines); err != nil {
			return err
		}
		s.mu.Lock()
		s.log.stored(len(lines))
		s.releaseHeld()
		s.mu.Unlock()
		time.Sleep(gap - time.Since(began))
	}
}
