package h2

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

func dial(t *testing.T, config http.HTTP2Config, handle http.HandlerFunc) (*Conn, *httptest.Server) {
	server := httptest.NewUnstartedServer(handle)
	server.EnableHTTP2, server.Config.HTTP2 = true, &config
	server.StartTLS()
	t.Cleanup(server.Close)
	trust := server.Client().Transport.(*http.Transport).TLSClientConfig
	conn, err := Dial(t.Context(), server.Listener.Addr().String(), trust, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return conn, server
}

var get = Request{Method: "GET", Path: "/"}

func TestRequestsLargerThanFramesAndWindowsArriveWhole(t *testing.T) {
	narrow := http.HTTP2Config{MaxReceiveBufferPerConnection: 1 << 16, MaxReceiveBufferPerStream: 10_000}
	conn, _ := dial(t, narrow, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/unread" {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		body, _ := io.ReadAll(r.Body)
		w.Write(append(body, r.URL.Path...))
	})
	var callers sync.WaitGroup
	for i := range 20 {
		callers.Go(func() {
			r := Request{Method: "PUT", Path: "/unread", Body: bytes.Repeat([]byte{byte(i)}, 200_000)}
			if got, err := conn.Exchange(t.Context(), r, time.Minute); got.Status != 413 {
				t.Errorf("got %d, %v", got.Status, err)
			}
			r.Path = "/" + strings.Repeat("x", 40_000)
			if got, err := conn.Exchange(t.Context(), r, time.Minute); string(got.Body) != string(r.Body)+r.Path {
				t.Errorf("got %d bytes back, %v", len(got.Body), err)
			}
		})
	}
	callers.Wait()
}

func TestAnAbandonedRequestFreesItsStream(t *testing.T) {
	arrived, ended := make(chan bool), make(chan bool)
	conn, _ := dial(t, http.HTTP2Config{MaxConcurrentStreams: 1}, func(_ http.ResponseWriter, r *http.Request) {
		arrived <- true
		<-r.Context().Done()
		ended <- true
	})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		<-arrived
		if _, err := conn.Exchange(ctx, get, time.Minute); !errors.Is(err, ErrUnavailable) {
			t.Errorf("beyond the server's limit, got %v", err)
		}
	}()
	if _, err := conn.Exchange(ctx, get, time.Minute); !errors.Is(err, context.Canceled) || !<-ended || !conn.Available() {
		t.Errorf("got %v", err)
	}
}

func TestAGracefulShutdownLetsRequestsFinish(t *testing.T) {
	arrived, finish := make(chan bool), make(chan bool)
	conn, server := dial(t, http.HTTP2Config{}, func(http.ResponseWriter, *http.Request) {
		arrived <- true
		<-finish
	})
	go func() {
		<-arrived
		go server.Config.Shutdown(t.Context())
		<-conn.Retired()
		close(finish)
	}()
	if got, err := conn.Exchange(t.Context(), get, time.Minute); got.Status != 200 {
		t.Errorf("got %d, %v", got.Status, err)
	}
	<-conn.Closed()
}

func FuzzServerFrames(f *testing.F) {
	const settings, ok = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x00\x01\x01\x04\x00\x00\x00\x01\x88"
	f.Add([]byte(settings + ok + "\x00\x00\x02\x00\x01\x00\x00\x00\x01{}"))
	f.Add([]byte(ok + "\x00\x00\x04\x03\x00\x00\x00\x00\x03\x00\x00\x00\x08" + "\x00\x00\x08\x07\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, frames []byte) {
		socket, _ := net.Pipe()
		conn := newConn("server", socket)
		small, _ := conn.begin(get)
		large, _ := conn.begin(Request{Method: "PUT", Path: "/", Body: make([]byte, 2*initialWindow)})
		conn.fail(conn.read(bytes.NewReader(frames)))
		for _, s := range []*stream{small, large} {
			if !isClosed(s.done) || (s.err == nil && s.response.Status < 200) {
				t.Errorf("stream %d ended with %+v, %v", s.id, s.response, s.err)
			}
		}
	})
}
