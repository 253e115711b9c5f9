package connector

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
)

func TestIdleSocketsAreRenewedWithinTheirSetBeforeTheServerClosesAnyOfThem(t *testing.T) {
	for _, timeout := range []time.Duration{assumedKeepAlive, 2 * time.Second, 5 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			server := &pipeServer{keepAlive: timeout}
			connection := server.connect(t, 4)
			for range 20 {
				time.Sleep(timeout * 7 / 5)
				connection.Send([]*batch.Vote{callVote("c")})
				nextReply(t, connection) // and not ErrWorn
			}
			if idle := server.longestIdle(); idle > timeout*4/5 {
				t.Errorf("a socket was used after %v, and the server closes it after %v", idle, timeout)
			}
			before := server.dialed.Load()
			if time.Sleep(10 * timeout); server.dialed.Load()-before > 2*20 {
				t.Errorf("two sockets were renewed %d times in ten times %v", server.dialed.Load()-before, timeout)
			}
		})
	}
}

func TestASetTooSmallForCanariesIsRenewedOnceTheServerHasClosedASocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &pipeServer{keepAlive: 2 * time.Second}
		first := server.connect(t, 1)
		wantWorn(t, first)
		second, err := first.(*pool).dialHTTP(t.Context(), server.dial)
		must(t, err)
		defer second.Close()
		time.Sleep(time.Minute)
		second.Send([]*batch.Vote{callVote("c")})
		nextReply(t, second)
	})
}

func TestNoSocketIsRenewedAcrossARestartOfItsSystem(t *testing.T) {
	for name, whileDialing := range map[string]func(*pipeServer){
		"it closes the old socket": (*pipeServer).restart,
		"the shim is paused":       func(*pipeServer) { time.Sleep(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := &pipeServer{}
				connection := server.connect(t, 4)
				server.onDial(whileDialing)
				wantWorn(t, connection)
				synctest.Wait()
				server.restart()
				server.onDial(nil)
				time.Sleep(5 * time.Second)
				connection.Send([]*batch.Vote{callVote("c")})
				if unsent := drain(t, connection); len(unsent) != 1 {
					t.Errorf("it handed back %q", unsent)
				}
			})
		})
	}
}

// The reset closes no socket. It comes before any socket is a canary, and after.
func TestNoSocketIsRenewedAcrossAResetOfItsSystemsMachine(t *testing.T) {
	for _, after := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			server := &pipeServer{}
			connection := server.connect(t, 4)
			time.Sleep(after)
			synctest.Wait()
			server.boots.Add(1)
			wantWorn(t, connection)
		})
	}
}

func TestRealServersAnswerTheEndOfASocketAsARenewalNeeds(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		start(server)
		defer server.Close()
		socket, err := net.Dial("tcp", server.Listener.Addr().String())
		must(t, err)
		if server.TLS != nil {
			roots := x509.NewCertPool()
			roots.AddCert(server.Certificate())
			secured := tls.Client(socket, &tls.Config{RootCAs: roots, ServerName: "example.com"})
			must(t, secured.Handshake())
			socket = secured
		}
		defer socket.Close()
		old := &idleSocket{Conn: socket, stirred: make(chan struct{})}
		go func() {
			_, old.err = socket.Read(make([]byte, 1))
			close(old.stirred)
		}()
		if !new(pool).prove(t.Context(), old) {
			t.Errorf("the %s server's answer was %v", name, old.err)
		}
	}
}

// A pause has kept the socket from being renewed, and the server's close is on its way. It has hidden another socket's end too.
func TestASocketThatHasBeenIdleForAllOfTheKeepAliveIsGivenNoCall(t *testing.T) {
	for range 20 { // The call and the renewal are both due.
		synctest.Test(t, func(t *testing.T) {
			const timeout = 2 * time.Second
			server := &pipeServer{}
			p := &pool{
				Connector: &Connector{System: &config.System{Sockets: 4}, CallTime: time.Hour}, dial: server.dial,
				ports: newPortBudget(), renewing: make(chan struct{}, 1), queue: make(chan queued, 1), closed: t.Context(), worn: t.Context(),
			}
			p.beforeFirstCall.lasted = timeout
			p.beforeFirstCall.adopt(time.Now().Add(-time.Minute))
			opened, _ := server.dial(t.Context())
			old := p.watchNew(opened)
			time.Sleep(timeout)
			p.noteEnd(&idleSocket{keepAlive: old.keepAlive, since: old.since.Add(-timeout)})
			p.Send([]*batch.Vote{callVote("c")})
			_, socket := p.next(old)
			if socket.Close(); socket == old {
				t.Fatal("it took the call")
			}
		})
	}
}

func wantWorn(t *testing.T, connection Connection) {
	t.Helper()
	defer time.AfterFunc(time.Minute, connection.Close).Stop()
	if reply, err := connection.Receive(); !errors.Is(err, ErrWorn) {
		t.Fatalf("got %v and %v", reply, err)
	}
}

// A server with a worker for each socket leaves any further socket in its backlog, unread.
func TestCanariesTakeNoWorkerThatASetNeeds(t *testing.T) {
	for _, workers := range []int{1, 2, 8} {
		synctest.Test(t, func(t *testing.T) {
			busy := make(chan struct{}, workers)
			dial := func(context.Context) (net.Conn, error) {
				ours, theirs := net.Pipe()
				go func() {
					busy <- struct{}{}
					defer func() { <-busy }()
					for requests := bufio.NewReader(theirs); ; {
						request, err := http.ReadRequest(requests)
						if err != nil {
							return
						}
						_, _ = io.Copy(io.Discard, request.Body)
						time.Sleep(10 * time.Millisecond)
						const reply = `{"call":"c","reply":{}}`
						fmt.Fprintf(theirs, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(reply), reply)
					}
				}()
				return ours, nil
			}
			connector := &Connector{System: &config.System{Address: "cabinet", Sockets: workers}, CallTime: 3 * time.Second}
			for set := range 3 {
				connection, err := connector.dialHTTP(t.Context(), dial)
				must(t, err)
				synctest.Wait()
				sent := time.Now()
				connection.Send(slices.Repeat([]*batch.Vote{callVote("c")}, workers))
				for replies := 0; replies < workers; {
					if _, err := connection.Receive(); err == nil {
						replies++
					} else if !errors.Is(err, ErrWorn) {
						t.Fatal(err)
					}
				}
				if took := time.Since(sent); took >= connector.CallTime {
					t.Errorf("with %d workers, a call on set %d waited %v", workers, set, took)
				}
				drain(t, connection)
			}
			time.Sleep(maxKeepAlive) // for the canaries to end
		})
	}
}
