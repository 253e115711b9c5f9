package connector

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
)

// A webSystem answers the call "good" properly, and any other with its handler.
type webSystem struct {
	*httptest.Server
	sockets, closed, others atomic.Int64
}

func startWebSystem(t *testing.T, other http.HandlerFunc) *webSystem {
	s := &webSystem{}
	s.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body struct{ Call string }
		if json.NewDecoder(r.Body).Decode(&body); body.Call == "good" {
			fmt.Fprint(w, `{"call":"good","reply":{}}`)
			return
		}
		s.others.Add(1)
		other(w, r)
	}))
	s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			s.sockets.Add(1)
		case http.StateClosed:
			s.closed.Add(1)
		}
	}
	s.Start()
	t.Cleanup(s.Close)
	return s
}

func (s *webSystem) connect(t *testing.T, sockets int, callTime time.Duration) Connection {
	return connect(t, config.System{Protocol: config.ProtocolHTTP, Address: s.Listener.Addr().String(), Sockets: sockets}, callTime)
}

// drain retires a connection, reads it to its end, and returns the calls that it handed back.
// It fails if that gives a reply.
func drain(t *testing.T, connection Connection) (unsent []string) {
	t.Helper()
	connection.Retire()
	for {
		if reply, err := connection.Receive(); err == nil {
			t.Errorf("got %v", reply)
		} else if back, isUnsent := errors.AsType[*Unsent](err); isUnsent {
			unsent = append(unsent, back.Vote.Call)
		} else if !errors.Is(err, ErrWorn) && !isBad(err) {
			return unsent
		}
	}
}

// A socket that has been used before is the one on which Go's client would retry.
func TestASocketDroppedMidCallYieldsExactlyOneRequest(t *testing.T) {
	system := startWebSystem(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	connection := system.connect(t, 2, time.Minute)
	for range 4 {
		connection.Send([]*batch.Vote{callVote("good")})
		nextReply(t, connection)
	}
	connection.Send([]*batch.Vote{callVote("dropped")})
	wantReceived(t, connection, "no answer [dropped]")
	if unsent := drain(t, connection); len(unsent) > 0 {
		t.Errorf("%q was written, and yet handed back", unsent)
	}
	if requests, sockets := system.others.Load(), system.sockets.Load(); requests != 1 || sockets != 2 {
		t.Errorf("%d requests on %d sockets, want 1 on 2", requests, sockets)
	}
}

func TestCallsHeldAcrossARestartNeverReachTheSystem(t *testing.T) {
	arrived, restarted := make(chan struct{}, 3), make(chan struct{})
	system := startWebSystem(t, func(http.ResponseWriter, *http.Request) { arrived <- struct{}{}; <-restarted })
	connection := system.connect(t, 1, time.Minute)
	connection.Send([]*batch.Vote{callVote("out"), callVote("queued")})
	<-arrived
	system.CloseClientConnections()
	close(restarted)
	connection.Send([]*batch.Vote{callVote("from a shim that was paused")})
	if unsent := drain(t, connection); !slices.Equal(unsent, []string{"queued", "from a shim that was paused"}) {
		t.Errorf("it handed back %q", unsent)
	}
	if requests, sockets := system.others.Load(), system.sockets.Load(); requests != 1 || sockets != 1 {
		t.Errorf("%d requests on %d sockets, want 1 on 1", requests, sockets)
	}
}

func TestOnlyASuccessThatNamesTheCallIsAReply(t *testing.T) {
	const reply = `{"call":"c","reply":{}}`
	for _, c := range []struct {
		status int
		body   string
	}{
		{307, reply}, {308, reply}, {302, reply}, {202, reply}, {429, reply}, {500, reply}, {503, reply},
		{404, `{"call":"c","void":true}`}, {200, `{"call":"c","void":true}`}, {200, `{"call":"d","reply":{}}`}, {200, "OK"},
	} {
		system := startWebSystem(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Location", "/elsewhere")
			w.WriteHeader(c.status)
			fmt.Fprint(w, c.body)
		})
		connection := system.connect(t, 1, time.Minute)
		connection.Send([]*batch.Vote{callVote("c"), callVote("good")})
		if got := nextGoodReply(t, connection); got.Call != "good" || system.others.Load() != 1 {
			t.Errorf("%v gave %v after %d requests", c, got, system.others.Load())
		}
	}
}

func TestABadResponseIsBlamedOnItsCallAndKeepsItsSocket(t *testing.T) {
	for body, want := range map[string]string{
		`{"reply":{"ref":"` + tooLong + `"},"call":"c"}`: "performed [c]",
		`{"reply":{"ref":"` + tooLong + `"},"call":"d"}`: "garbled [c]",
		`{"call":"c","void":true}`:                       "garbled [c]",
		`<html>`:                                         "garbled [c]",
	} {
		system := startWebSystem(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) })
		connection := system.connect(t, 1, time.Minute)
		connection.Send([]*batch.Vote{callVote("c"), callVote("good")})
		wantReceived(t, connection, want, "good {}")
	}
}

func TestAnErrorStatusIsNoAnswerAndAnEndlessBodyIsGivenUp(t *testing.T) {
	system := startWebSystem(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	connection := system.connect(t, 1, time.Minute)
	connection.Send([]*batch.Vote{callVote("c")})
	wantReceived(t, connection, "no answer [c]")

	system = startWebSystem(t, func(w http.ResponseWriter, _ *http.Request) {
		for err := error(nil); err == nil; {
			_, err = fmt.Fprint(w, tooLong)
		}
	})
	connection = system.connect(t, 1, time.Minute)
	connection.Send([]*batch.Vote{callVote("c")})
	wantReceived(t, connection, "endless [c]")
}

func TestAResponseIsAskedForPlainAndReadThoughItIsCompressed(t *testing.T) {
	for padding, want := range map[int]string{0: `c {"ref":"identity"}`, maxMessageBytes: "garbled [c]"} {
		system := startWebSystem(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Encoding", "gzip")
			packed := gzip.NewWriter(w)
			defer packed.Close()
			fmt.Fprintf(packed, `{"call":"c","reply":{"ref":%q}}%s`, r.Header.Get("Accept-Encoding"), strings.Repeat(" ", padding))
		})
		connection := system.connect(t, 1, time.Minute)
		connection.Send([]*batch.Vote{callVote("c"), callVote("good")})
		wantReceived(t, connection, want, "good {}")
	}
}

func TestAnOverdueCallWearsTheConnectionAndStillGetsItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := (&pipeServer{latency: time.Minute}).connect(t, 1)
		connection.Send([]*batch.Vote{callVote("c"), callVote("queued")})
		wantWorn(t, connection)
		connection.Retire()
		wantUnsent(t, connection, "queued")
		nextReply(t, connection)
	})
}

func TestACallThatHasWaitedLongForASocketIsHandedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := (&pipeServer{latency: 2 * time.Second}).connect(t, 1)
		connection.Send([]*batch.Vote{callVote("c"), callVote("queued")})
		nextReply(t, connection)
		wantUnsent(t, connection, "queued")
	})
}

func wantUnsent(t *testing.T, connection Connection, call string) {
	t.Helper()
	reply, err := connection.Receive()
	if unsent, is := errors.AsType[*Unsent](err); !is || unsent.Vote.Call != call {
		t.Fatalf("got %v and %v, want %s handed back", reply, err, call)
	}
}

// A gateway's 502 leaves the call unanswered, so the shim keeps the connection. It must not
// keep the sockets too, or a long outage would use up its descriptors.
func TestARetiredConnectionLetsGoOfItsIdleSockets(t *testing.T) {
	const sockets = 32
	system := startWebSystem(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
	connection := system.connect(t, sockets, time.Minute)
	connection.Send([]*batch.Vote{callVote("c")})
	wantReceived(t, connection, "no answer [c]")
	drain(t, connection)
	for end := time.Now().Add(time.Minute); system.closed.Load() < system.sockets.Load()-maxCanaries; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("only %d of %d sockets were closed", system.closed.Load(), system.sockets.Load())
		}
	}
	if requests := system.others.Load(); requests != 1 {
		t.Errorf("the call was sent %d times", requests)
	}
}
