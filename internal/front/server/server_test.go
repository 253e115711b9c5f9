package server

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/gate"
)

// A pipeListener accepts what is sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// exchange sends a request, and returns all that comes back in an hour.
func exchange(request string, handler http.HandlerFunc) (response string, err error) {
	server, listener := newHTTPS(handler, nil), make(pipeListener)
	defer server.Close()
	go server.Serve(hangUpListener{gate.Guard(listener, httpsLimits)})
	ours, theirs := net.Pipe()
	listener <- theirs
	if err := ours.SetDeadline(time.Now().Add(time.Hour)); err != nil {
		return "", err
	}
	if _, err := io.WriteString(ours, request); err != nil {
		return "", err
	}
	text, err := io.ReadAll(ours)
	return string(text), err
}

const head = "PUT / HTTP/1.1\r\nHost: a1\r\nContent-Length: 2\r\n\r\n"

func TestABodyThatNeverComesDoesNotKeepItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refuse := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }
		if _, err := exchange(head, refuse); err != nil {
			t.Errorf("the connection was kept: %v", err)
		}
	})
}

func TestAnOrderMayWaitLongerThanItsBodyMayTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response, err := exchange(head+"{}", func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.ReadAll(r.Body)
			time.Sleep(2 * time.Minute)
			if r.Context().Err() == nil {
				_, _ = io.WriteString(w, "dispensed")
			}
		})
		if err != nil || !strings.HasSuffix(response, "dispensed") {
			t.Errorf("got %q, %v", response, err)
		}
	})
}

func TestABodyThatIsLateIsToBeSentAgainAndNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read := make(chan error, 1)
		_, _ = exchange(head, func(w http.ResponseWriter, r *http.Request) {
			_, err := httpdoor.ReadBody(w, r, httpdoor.MaxBodyBytes)
			read <- err
		})
		if err := <-read; !errors.Is(err, service.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAHeaderThatIsLateGetsNoAnswerAndSoNoRefusal(t *testing.T) {
	for cut := 1; cut < len(head); cut++ {
		synctest.Test(t, func(t *testing.T) {
			if response, err := exchange(head[:cut], nil); response != "" || err != nil {
				t.Errorf("stalled after %q: got %q, %v", head[:cut], response, err)
			}
		})
	}
}

func TestAConnectionIsKeptBetweenRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowly := func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }
		const get = "GET / HTTP/1.1\r\nHost: a1\r\n\r\n"
		if response, _ := exchange(get+get, slowly); strings.Count(response, "200 OK") != 2 {
			t.Errorf("got %q", response)
		}
	})
}

func TestAHandlersPanicIsLoggedWithoutItsValueAndGetsNoAnswer(t *testing.T) {
	var logged strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&logged, nil)))
	synctest.Test(t, func(t *testing.T) {
		for _, cause := range []any{"Ann Smith", http.ErrAbortHandler} {
			if response, err := exchange(head+"{}", func(http.ResponseWriter, *http.Request) { panic(cause) }); response != "" || err != nil {
				t.Errorf("got %q, %v", response, err)
			}
		}
	})
	if text := logged.String(); strings.Count(text, "handler panicked") != 1 || !strings.Contains(text, "server_test.go") || strings.Contains(text, "Ann") {
		t.Errorf("the log has %q", text)
	}
}

func TestARequestForTheServersOptionsPassesTheGateLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if response, _ := exchange("OPTIONS * HTTP/1.1\r\nHost: a1\r\n\r\n", http.NotFound); !strings.Contains(response, " 404 ") {
			t.Errorf("got %q", response)
		}
	})
}
