package standin

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// A pipeListener accepts the sockets that it is sent.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if socket, open := <-l; open {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (pipeListener) Close() error   { return nil }
func (pipeListener) Addr() net.Addr { return nil }

// To a stand-in that was paused, a request that has waited in its socket seems to come that late.
func TestASocketsFirstRequestIsReadHoweverLateItComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipeListener)
		defer close(listener)
		go new(server).serveHTTP(t.Context(), listener)
		ours, theirs := net.Pipe()
		listener <- theirs
		time.Sleep(time.Hour)
		fmt.Fprint(ours, "GET / HTTP/1.1\r\nHost: cabinet\r\n\r\n")
		if _, err := http.ReadResponse(bufio.NewReader(ours), nil); err != nil {
			t.Errorf("the request got no response: %v", err)
		}
	})
}
