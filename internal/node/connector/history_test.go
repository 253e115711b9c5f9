package connector

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
)

const billing = `unshared = true
[call.billing]
method = "POST"
path = "/charges?reference={call}&patient={patient}&drug={drug}"
not_performed = [429]
reply = [{status = [200], fields = {ref = "/id"}}, {status = [409], fields = {ref = "/id"}}]
[call.billing.lookup]
path = "/charges?reference={call}"
reply = [{status = [200], when = {"/state" = "done"}, fields = {ref = "/item"}}]
`

func nthBill(n int) *batch.Vote {
	vote := billVote("p1")
	vote.Call = fmt.Sprintf("a:%d:h1:o%[1]d:billing:1", n)
	return vote
}

// dialPipes has one socket, so each call follows the one before.
func dialPipes(t *testing.T, connector *Connector, server *pipeServer) Connection {
	connection, err := connector.dialHTTP(t.Context(), server.dial)
	must(t, err)
	t.Cleanup(func() {
		connection.Close()
		time.Sleep(lastWordsTime)
	})
	return connection
}

// In a response, CALL stands for the call's id and # for its number.
func fillIn(text, call string) string {
	return strings.NewReplacer("CALL", call, "#", strings.Split(call, ":")[1]).Replace(text)
}

func TestNoCopyOfAVendorsResponseAnswersALaterCall(t *testing.T) {
	type answer struct {
		status     int
		body, want string
	}
	charged := answer{200, `{"id":"r#","for":"CALL"}`, `CALL {"ref":"r#"}`}
	unrefd := strings.ReplaceAll(billing, "/id", "{call}")
	for name, c := range map[string]struct {
		mapping string
		lookup  bool
		doubled answer
	}{
		"a reply":                     {billing, false, answer{200, `{"id":"r#"}`, `CALL {"ref":"r#"}`}},
		"a void":                      {billing, false, answer{429, `{}`, "refused for 0 ms"}},
		"a void that names its call":  {billing, false, answer{429, `{"for":"CALL"}`, "refused for 0 ms"}},
		"an error":                    {billing, false, answer{503, ``, "no answer [CALL]"}},
		"an error that is a reply":    {billing, false, answer{409, `{"id":"E1"}`, `CALL {"ref":"E1"}`}},
		"a reply with no ref":         {unrefd, false, answer{200, `{}`, `CALL {"ref":"CALL"}`}},
		"a lookup that finds":         {billing, true, answer{200, `{"state":"done","item":"r#"}`, `CALL {"ref":"r#"}`}},
		"a lookup that finds nothing": {unrefd, true, answer{200, `{}`, "no answer [CALL]"}},

		"echo: a reply":                     {echoedBilling, false, charged},
		"echo: a void":                      {echoedBilling, false, answer{429, `{"for":"CALL"}`, "refused for 0 ms"}},
		"echo: a bare refusal":              {echoedBilling, false, answer{429, `{}`, "no answer [CALL]"}},
		"echo: an error":                    {echoedBilling, false, answer{503, `{"for":"CALL"}`, "no answer [CALL]"}},
		"echo: a lookup that finds":         {echoedBilling, true, answer{200, `{"state":"done","item":"r#","for":"CALL"}`, `CALL {"ref":"r#"}`}},
		"echo: a lookup that finds nothing": {echoedBilling, true, answer{200, `{}`, "no answer [CALL]"}},
	} {
		for _, lag := range []int{1, 3} {
			t.Run(fmt.Sprint(name, "/", lag), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					const doubled = 10
					isPassedOn := c.mapping == echoedBilling && lag == 1 && strings.HasPrefix(c.doubled.want, "CALL")
					usual := charged
					if c.mapping == unrefd {
						usual = answer{429, `{"for":"CALL"}`, "refused for 0 ms"}
					}
					answerTo := func(call string) answer {
						if call == nthBill(doubled).Call {
							return c.doubled
						}
						return usual
					}
					server := &pipeServer{responder: func() func(*http.Request) string {
						var copied string
						return func(r *http.Request) string {
							call := r.URL.Query().Get("reference")
							text := response(answerTo(call).status, fillIn(answerTo(call).body, call))
							switch call {
							case nthBill(doubled).Call:
								copied = text
							case nthBill(doubled + lag).Call:
								return copied + text
							}
							return text
						}
					}}
					connection := dialPipes(t, mapped(t, "vendor:80", c.mapping), server)
					for n := range doubled + lag + 3 {
						vote := nthBill(n)
						vote.Lookup = c.lookup && n == doubled
						connection.Send([]*batch.Vote{vote})
						if isPassedOn && n == doubled+1 {
							wantReceived(t, connection, fillIn(c.doubled.want, nthBill(doubled).Call))
						}
						wantReceived(t, connection, fillIn(answerTo(vote.Call).want, vote.Call))
					}
				})
			})
		}
	}
}

// answering counts the sockets that get a request.
func answering(body string, used *atomic.Int64) *pipeServer {
	return &pipeServer{responder: func() func(*http.Request) string {
		count := sync.OnceFunc(func() { used.Add(1) })
		return func(r *http.Request) string {
			count()
			return response(200, fillIn(body, r.URL.Query().Get("reference")))
		}
	}}
}

func TestASocketIsUsedAgainJustIfItsResponsesNameTheirCalls(t *testing.T) {
	const calls = keptCalls + 1000
	for name, c := range map[string]struct {
		mapping, body, want string
		sockets             int64
	}{
		"echo":                 {echoedBilling, `{"id":1,"for":"CALL"}`, `CALL {"ref":"1"}`, 1},
		"echo, and none comes": {echoedBilling, `{"id":#}`, "no answer [CALL]", calls},
		"unshared":             {billing, `{"id":#,"for":"CALL"}`, `CALL {"ref":"#"}`, calls},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var used atomic.Int64
				connector, server := mapped(t, "vendor:80", c.mapping), answering(c.body, &used)
				connection := dialPipes(t, connector, server)
				for n := 1; n <= calls; n++ {
					connection.Send([]*batch.Vote{nthBill(n)})
					wantReceived(t, connection, fillIn(c.want, nthBill(n).Call))
				}
				if used.Load() != c.sockets {
					t.Errorf("the calls went on %d sockets", used.Load())
				}
				if shut := server.shut.Load(); shut > maxDialing {
					t.Errorf("%d sockets were ended in the way that holds a port", shut)
				}
			})
		})
	}
}

func TestAServerWithNoMoreWorkersThanSocketsKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, workers, gap, handshake = 2000, 64, 7 * time.Millisecond, 20 * time.Millisecond
		connector, server := mapped(t, "vendor:80", strings.ReplaceAll(billing, "/id", "{call}")), answering("", new(atomic.Int64))
		connector.CallTime, connector.System.Sockets, server.latency = 6*time.Second, workers, 100*time.Millisecond
		connector.beforeFirstCall.lasted = time.Minute
		busy := make(chan struct{}, workers)
		connection, err := connector.dialHTTP(t.Context(), func(ctx context.Context) (net.Conn, error) {
			select {
			case busy <- struct{}{}:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			time.Sleep(handshake)
			socket, err := server.dial(ctx)
			return workersSocket{socket.(*pipeSocket), sync.OnceFunc(func() { <-busy })}, err
		})
		must(t, err)
		defer time.Sleep(2 * maxKeepAlive)
		defer connection.Close()
		go func() {
			for n := range calls {
				connection.Send([]*batch.Vote{nthBill(n)})
				time.Sleep(gap)
			}
		}()
		for range calls {
			nextReply(t, connection) // and none is handed back
		}
	})
}

type workersSocket struct {
	*pipeSocket
	freeWorker func()
}

func (s workersSocket) Close() error {
	s.freeWorker()
	return s.pipeSocket.Close()
}

func TestASecondPerformanceThatNamesItsCallIsPassedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &pipeServer{responder: func() func(*http.Request) string {
			return func(*http.Request) string {
				return response(200, `{"id":1,"for":"`+bill+`"}`) + response(200, `{"id":2,"for":"`+bill+`"}`)
			}
		}}
		connection := dialPipes(t, mapped(t, "vendor:80", echoedBilling), server)
		connection.Send([]*batch.Vote{billVote("p1")})
		wantReceived(t, connection, bill+` {"ref":"1"}`, bill+` {"ref":"2"}`)
	})
}

// The machine is reset as a response leaves it: first where the socket has no successor yet, and then where it has.
func TestNoSpentSocketIsReplacedAcrossAResetOfItsSystemsMachine(t *testing.T) {
	for _, last := range []int{0, maxDialing + 1} {
		synctest.Test(t, func(t *testing.T) {
			var requests atomic.Int64
			server := &pipeServer{}
			server.responder = func() func(*http.Request) string {
				return func(*http.Request) string {
					if requests.Add(1) == int64(last+1) {
						server.boots.Add(1)
					}
					return response(200, "")
				}
			}
			connection := dialPipes(t, mapped(t, "vendor:80", strings.ReplaceAll(billing, "/id", "{call}")), server)
			for n := range last + 3 {
				connection.Send([]*batch.Vote{nthBill(n)})
			}
			for range last + 1 {
				nextReply(t, connection)
			}
			synctest.Wait()
			if drain(t, connection); requests.Load() != int64(last+1) {
				t.Errorf("%d requests arrived, and %d before the reset", requests.Load(), last+1)
			}
		})
	}
}

func TestNoCopyOfAnErrorFailsAnotherReadOnlyCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		server := &pipeServer{responder: func() func(*http.Request) string {
			var copied string
			return func(*http.Request) string {
				if requests.Add(1) == 1 {
					copied = response(503, "")
					return copied
				}
				return copied + answerTo("b")
			}
		}}
		connection := dialPipes(t, &Connector{System: &config.System{Address: "formulary", Sockets: 1}, CallTime: time.Second, readOnly: true}, server)
		connection.Send([]*batch.Vote{callVote("a"), callVote("b")})
		wantReceived(t, connection, "no answer [a]", "b {}")
	})
}

func TestACopyThatComesSeveralCallsLateCostsNoCallItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := connectToScript(t, answerTo("a"), answerTo("b"), answerTo("a")+answerTo("c"))
		connection.Send([]*batch.Vote{callVote("a"), callVote("b"), callVote("c")})
		wantReceived(t, connection, "a {}", "b {}", "a {}", "c {}")
	})
}
