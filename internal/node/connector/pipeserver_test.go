package connector

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

// A pipeServer is an HTTP system in memory, for tests on a seeded clock. It answers
// every request as the call "c".
type pipeServer struct {
	latency time.Duration
}

func (s *pipeServer) dial(context.Context) (net.Conn, error) {
	ours, theirs := net.Pipe()
	go s.serve(theirs)
	return ours, nil
}

func (s *pipeServer) serve(socket net.Conn) {
	defer socket.Close()
	for requests := bufio.NewReader(socket); ; {
		request, err := http.ReadRequest(requests)
		if err != nil {
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		time.Sleep(s.latency)
		const reply = `{"call":"c","reply":{}}`
		fmt.Fprintf(socket, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(reply), reply)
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
