package connector

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
)

// A twoDatabases is an address whose sockets lead to a first database or to a spare. Each call has the id "c".
type twoDatabases struct {
	pipeServer
	// leadsToSpare is asked for each socket. fails, if set, says whether the nth settle gets a 503.
	leadsToSpare func() bool
	fails        func(n int64) bool
	// A settle takes settleTime, in turn.
	settleTime time.Duration
	// firstAnswer, if set, is the first call's.
	firstAnswer string
	// These count what the server was sent, and what the connection gave back.
	settles, atFirst, atSpare, replies, unsent, worn atomic.Int64
}

func (s *twoDatabases) connect(t *testing.T, sockets int) Connection {
	turn := make(chan struct{}, 1)
	s.responder = func() func(*http.Request) string {
		isSpare := s.leadsToSpare != nil && s.leadsToSpare()
		return func(request *http.Request) string { return s.respond(request, isSpare, turn) }
	}
	system := &config.System{Address: "cabinet", Sockets: sockets, Settle: true}
	connection, err := (&Connector{System: system, CallTime: 3 * time.Second}).dialHTTP(t.Context(), s.dial)
	must(t, err)
	t.Cleanup(func() {
		connection.Close()
		time.Sleep(2 * maxKeepAlive) // for the canaries to end
	})
	return connection
}

func (s *twoDatabases) respond(request *http.Request, isSpare bool, turn chan struct{}) string {
	if request.ContentLength > int64(len(`{"settle":"store:name"}`+"\n")) {
		return s.perform(isSpare)
	}
	turn <- struct{}{}
	time.Sleep(s.settleTime)
	<-turn
	switch n := s.settles.Add(1); {
	case s.fails != nil && s.fails(n):
		return response(503, "")
	case request.ContentLength > int64(len(`{"settle":"c"}`+"\n")):
		return response(200, fmt.Sprintf(`{"call":"store:name","reply":{"ref":"spare %t"}}`, isSpare))
	case isSpare && s.atSpare.Load() == 0, !isSpare && s.atFirst.Load() == 0:
		return response(200, `{"call":"c","void":true}`)
	}
	return answerTo("c")
}

func (s *twoDatabases) perform(isSpare bool) string {
	if isSpare {
		s.atSpare.Add(1)
	} else {
		s.atFirst.Add(1)
	}
	time.Sleep(100 * time.Millisecond)
	if s.firstAnswer != "" && s.atFirst.Load() == 1 {
		return s.firstAnswer
	}
	return answerTo("c")
}

// offer sends so many calls, at 200 a second, and counts what comes of them.
func (s *twoDatabases) offer(connection Connection, calls int) {
	go func() {
		for s.count(connection) {
		}
	}()
	for range calls {
		connection.Send([]*batch.Vote{{Call: "c", Request: []byte(`{"drug":"d0001"}`)}})
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(5 * time.Second)
}

func (s *twoDatabases) count(connection Connection) (more bool) {
	_, err := connection.Receive()
	switch _, isUnsent := errors.AsType[*Unsent](err); {
	case err == nil:
		s.replies.Add(1)
	case isUnsent:
		s.unsent.Add(1)
	case errors.Is(err, ErrWorn):
		s.worn.Add(1)
		connection.Retire()
	default:
		return false
	}
	return true
}

func askName(t *testing.T, connection Connection) {
	connection.Send([]*batch.Vote{{Call: "store:name", Challenge: true}})
	_, err := connection.Receive()
	must(t, err)
}

// wantOneDatabase sends its calls at once, so that none follows the set's end.
func (s *twoDatabases) wantOneDatabase(t *testing.T, connection Connection) {
	for range 8 {
		connection.Send([]*batch.Vote{{Call: "c", Request: []byte(`{"drug":"d0001"}`)}})
	}
	s.offer(connection, 0)
	if s.atFirst.Load() > 0 && s.atSpare.Load() > 0 {
		t.Errorf("%d calls went to the first database, and %d to the spare", s.atFirst.Load(), s.atSpare.Load())
	}
	if ended := s.replies.Load() + s.unsent.Load(); ended != 8 {
		t.Errorf("%d of 8 calls were answered or handed back", ended)
	}
}

// The first controller keeps its sockets, and each new one leads to the spare.
func TestASetThatOneDatabaseHasNamedTakesNoCallToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var moved atomic.Bool
		server := &twoDatabases{leadsToSpare: moved.Load}
		connection := server.connect(t, 8)
		askName(t, connection)
		synctest.Wait()
		moved.Store(true)
		time.Sleep(10 * time.Second)
		server.wantOneDatabase(t, connection)
		if server.atSpare.Load() > 0 || server.worn.Load() == 0 {
			t.Errorf("%d calls went to the spare, and the set was worn %d times", server.atSpare.Load(), server.worn.Load())
		}
	})
}

func TestASetWhoseSocketsAlternateCallsOneDatabase(t *testing.T) {
	for _, isNamed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var opened atomic.Int64
			server := &twoDatabases{leadsToSpare: func() bool { return opened.Add(1)%2 == 0 }}
			connection := server.connect(t, 8)
			if isNamed {
				askName(t, connection)
			}
			server.wantOneDatabase(t, connection)
		})
	}
}

func TestSocketsAreShownAsCallsNeedThem(t *testing.T) {
	for name, story := range map[string]struct {
		server  *twoDatabases
		isNamed bool
	}{
		"a named database":    {&twoDatabases{}, true},
		"one with no name":    {&twoDatabases{}, false},
		"a settle of 100 ms":  {&twoDatabases{settleTime: 100 * time.Millisecond}, true},
		"a gateway that errs": {&twoDatabases{fails: func(n int64) bool { return n%3 == 0 }}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := story.server
				connection := server.connect(t, 64)
				if story.isNamed {
					askName(t, connection)
				}
				time.Sleep(time.Minute)
				server.offer(connection, 1000)
				if server.replies.Load() != 1000 || server.worn.Load() > 0 {
					t.Errorf("%d of 1,000 calls were answered, and the set was worn %d times", server.replies.Load(), server.worn.Load())
				}
			})
		})
	}
}

func TestASlowSettleIsNotSwampedBySockets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &twoDatabases{pipeServer: pipeServer{keepAlive: 5 * time.Second}, settleTime: 2 * time.Second}
		connection := server.connect(t, 64)
		askName(t, connection)
		time.Sleep(time.Minute)
		if asked := server.settles.Load(); asked > 15 {
			t.Errorf("an idle minute brought %d settles", asked)
		}
		server.offer(connection, 10)
		if server.replies.Load() == 0 || server.worn.Load() > 0 {
			t.Errorf("%d calls were answered, and the set was worn %d times", server.replies.Load(), server.worn.Load())
		}
	})
}

func TestEachFirstSocketOfAServerThatClosesThemTakesACall(t *testing.T) {
	for _, announces := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			server := &twoDatabases{}
			server.closesEach = true
			server.announcesClose = announces
			connection := server.connect(t, 10)
			askName(t, connection)
			synctest.Wait()
			server.wantOneDatabase(t, connection)
			if server.replies.Load() != 8 {
				t.Errorf("%d of 8 calls were answered", server.replies.Load())
			}
		})
	}
}

func TestAServerThatClosesEachSocketIsNotKnownByAnOldOne(t *testing.T) {
	for _, moves := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var moved atomic.Bool
			server := &twoDatabases{pipeServer: pipeServer{closesEach: true, announcesClose: true}, leadsToSpare: moved.Load}
			connection := server.connect(t, 1)
			synctest.Wait()
			moved.Store(moves)
			askName(t, connection)
			server.wantOneDatabase(t, connection)
			if server.atSpare.Load() > 0 || !moves && server.atFirst.Load() == 0 {
				t.Errorf("%d calls went to the first database, and %d to the spare", server.atFirst.Load(), server.atSpare.Load())
			}
		})
	}
}

// The set's own socket is renewed in the lull, and leaves no reply that another could repeat.
func TestASetWhoseFirstCallGotNoReplyEndsInALull(t *testing.T) {
	for _, first := range []string{response(503, ""), response(200, `{"call":"c","void":true}`)} {
		synctest.Test(t, func(t *testing.T) {
			server := &twoDatabases{firstAnswer: first}
			connection := server.connect(t, 8)
			connection.Send([]*batch.Vote{{Call: "c", Request: []byte(`{"drug":"d0001"}`)}})
			_, _ = connection.Receive() // It is the first answer.
			server.offer(connection, 0)
			if server.worn.Load() == 0 {
				t.Errorf("after %q, the set goes on with no socket that could take a call", first)
			}
		})
	}
}
