package connector

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

// A pipeServer is an HTTP system in memory, for tests on a seeded clock. With no responder
// it answers every request as the call "c".
type pipeServer struct {
	// Unless zero, keepAlive is how long it lets a socket be idle.
	latency, keepAlive time.Duration
	// responder returns what makes the responses of one socket.
	responder func() func(*http.Request) string
	// closesEach says that it closes a socket after one response, and announcesClose that the response says so.
	closesEach, announcesClose bool
	// These count the sockets that were opened, and that were shut for writing.
	dialed, shut atomic.Int64
	// boots counts the resets of its machine.
	boots atomic.Int64

	mu           sync.Mutex
	sockets      []net.Conn
	idle         time.Duration
	whileDialing func(*pipeServer)
}

func (s *pipeServer) onDial(event func(*pipeServer)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.whileDialing = event
}

func (s *pipeServer) dial(context.Context) (net.Conn, error) {
	s.mu.Lock()
	event := s.whileDialing
	s.mu.Unlock()
	if event != nil {
		event(s)
		time.Sleep(time.Millisecond) // for the handshake
	}
	ours, theirs := net.Pipe()
	s.dialed.Add(1)
	if event == nil { // One that is opened after the event outlives the test's restart.
		s.mu.Lock()
		s.sockets = append(s.sockets, theirs)
		s.mu.Unlock()
	}
	go s.serve(theirs, s.boots.Load())
	return &pipeSocket{Conn: ours, theirs: theirs, server: s, boot: s.boots.Load()}, nil
}

// A pipeSocket can be shut for writing, at which the server closes its end. If the server's machine has
// been reset since it was opened, that is the first that the socket hears of it.
type pipeSocket struct {
	net.Conn
	theirs net.Conn
	server *pipeServer
	boot   int64
}

func (s *pipeSocket) CloseWrite() error {
	s.server.shut.Add(1)
	return s.theirs.Close()
}

func (s *pipeSocket) Read(into []byte) (int, error) {
	n, err := s.Conn.Read(into)
	if err != nil && s.boot != s.server.boots.Load() {
		err = syscall.ECONNRESET
	}
	return n, err
}

func (s *pipeServer) restart() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, socket := range s.sockets {
		socket.Close()
	}
}

// longestIdle is the longest that a socket was idle before a request came on it.
func (s *pipeServer) longestIdle() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.idle
}

func (s *pipeServer) serve(socket net.Conn, boot int64) {
	defer socket.Close()
	respond := func(*http.Request) string { return answerTo("c") }
	if s.responder != nil {
		respond = s.responder()
	}
	for requests := bufio.NewReader(socket); ; {
		idleSince := time.Now()
		if s.keepAlive > 0 {
			_ = socket.SetReadDeadline(idleSince.Add(s.keepAlive))
		}
		request, err := http.ReadRequest(requests)
		if err != nil || boot != s.boots.Load() {
			return
		}
		s.mu.Lock()
		s.idle = max(s.idle, time.Since(idleSince))
		s.mu.Unlock()
		_, _ = io.Copy(io.Discard, request.Body)
		time.Sleep(s.latency)
		answer := respond(request)
		if s.announcesClose {
			answer = strings.Replace(answer, "\r\n", "\r\nConnection: close\r\n", 1)
		}
		fmt.Fprint(socket, answer)
		if s.closesEach {
			return
		}
	}
}

func (s *pipeServer) connect(t *testing.T, sockets int) Connection {
	connector := &Connector{System: &config.System{Address: "cabinet", Sockets: sockets}, CallTime: 3 * time.Second}
	connection, err := connector.dialHTTP(t.Context(), s.dial)
	must(t, err)
	t.Cleanup(func() {
		connection.Close()
		time.Sleep(2 * maxKeepAlive) // for the canaries to end
	})
	return connection
}
