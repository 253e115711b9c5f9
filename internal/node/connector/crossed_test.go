package connector

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"larchfield.example/unidose/internal/core/wire/batch"
)

const reading = `headers = {X-Call = "{call}"}
[call.billing]
method = "GET"
path = "/prices/{patient}"
reply = [{status = [200], fields = {ref = "/id"}}]
`

// The copy comes on a new connection, as it may through a gateway that shares its own.
func TestAResponseThatWasAnotherCallsMakesNoReplyOnAnySocket(t *testing.T) {
	first, last := nthBill(refsOnTrial+1), nthBill(refsOnTrial+2)
	for name, c := range map[string]struct {
		mapping, patient string
		status           int
		body, want       string
	}{
		"a reply that names its call":      {billing, "p1", 200, `{"id":#,"for":"CALL"}`, "no answer [CALL]"},
		"a void that names its call":       {billing, "p1", 429, `{"for":"CALL"}`, "no answer [CALL]"},
		"a reply with a ref":               {billing, "p1", 200, `{"id":#}`, "no answer [CALL]"},
		"a void that names the call ahead": {billing, "p1", 429, `{"busy":{"for":"a:99:h1:o99:billing:1"}}`, "refused for 0 ms"},
		"another read":                     {reading, "p2", 200, `{"id":1,"for":"CALL"}`, "no answer [CALL]"},
		"the same read from a cache":       {reading, "p1", 200, `{"id":1,"for":"CALL"}`, `CALL {"ref":"1"}`},
		"a word that is no call":           {billing, "p1", 200, `{"id":1,"mac":"00:11:22:33:44:55"}`, `CALL {"ref":"1"}`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := &pipeServer{responder: func() func(*http.Request) string {
					return func(r *http.Request) string {
						call := r.URL.Query().Get("reference") + r.Header.Get("X-Call")
						return response(c.status, fillIn(c.body, strings.Replace(call, last.Call, first.Call, 1)))
					}
				}}
				connector := mapped(t, "vendor:80", c.mapping)
				connector.readOnly = c.mapping == reading
				earlier, later := dialPipes(t, connector, server), dialPipes(t, connector, server)
				for n := range refsOnTrial + 1 {
					earlier.Send([]*batch.Vote{nthBill(n + 1)})
					_, _ = earlier.Receive() // Some get a void.
				}
				later.Send([]*batch.Vote{{Call: last.Call, Request: billVote(c.patient).Request}})
				wantReceived(t, later, fillIn(c.want, last.Call))
			})
		})
	}
}

func TestARefOfZeroMarksNoResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const numbered = refsOnTrial + 1
		server := &pipeServer{responder: func() func(*http.Request) string {
			return func(r *http.Request) string { return response(200, `{"id":`+r.URL.Query().Get("patient")+`}`) }
		}}
		connection := dialPipes(t, mapped(t, "vendor:80", billing), server)
		for n := range numbered + 2 {
			ref, call := strconv.Itoa(max(numbered-n, 0)), nthBill(n+1).Call
			connection.Send([]*batch.Vote{{Call: call, Request: billVote(ref).Request}})
			wantReceived(t, connection, call+` {"ref":"`+ref+`"}`)
		}
	})
}

// A gateway has one connection to the vendor, which sends a bare refusal twice. So each later response is one call behind.
func TestACrossedResponseProvesThatAVoidedCallWasPerformed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connector, gateway := mapped(t, "vendor:80", billing), inTurn(billed(1), response(429, `{}`), response(429, `{}`), billed(3))
		for n, want := range [][]string{
			{nthBill(1).Call + ` {"ref":"1"}`},
			{"refused for 0 ms"},
			{"refused for 0 ms"},
			{nthBill(3).Call + ` {"ref":"3"}`, "no answer [" + nthBill(4).Call + "]"},
		} {
			connection := dialPipes(t, connector, gateway)
			connection.Send([]*batch.Vote{nthBill(n + 1)})
			for _, next := range want {
				wantReceived(t, connection, next)
			}
		}
	})
}

// inTurn answers each request with the next of those responses, on whichever socket.
func inTurn(responses ...string) *pipeServer {
	queue := make(chan string, len(responses))
	for _, next := range responses {
		queue <- next
	}
	return &pipeServer{responder: func() func(*http.Request) string {
		return func(*http.Request) string { return <-queue }
	}}
}

func billed(n int) string { return response(200, fillIn(`{"id":#,"for":"CALL"}`, nthBill(n).Call)) }

func TestACopyOfARefusalDoesNotVoidTheCallThatItsStationWasBusyWith(t *testing.T) {
	refused, busy := nthBill(1), nthBill(2)
	for _, body := range []string{`{"for":"CALL","busy":"BUSY"}`, `{"busy":"BUSY"}`, `{"queue":["BUSY","CALL"]}`} {
		synctest.Test(t, func(t *testing.T) {
			refusal := response(429, strings.Replace(fillIn(body, refused.Call), "BUSY", busy.Call, 1))
			connector, gateway := mapped(t, "vendor:80", billing), inTurn(refusal, refusal)
			one, other := dialPipes(t, connector, gateway), dialPipes(t, connector, gateway)
			one.Send([]*batch.Vote{refused})
			wantReceived(t, one, "refused for 0 ms")
			other.Send([]*batch.Vote{busy})
			wantReceived(t, other, "no answer ["+busy.Call+"]")
		})
	}
}

func TestARefusalMayNameAnEarlierCallOfItsSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connector := mapped(t, "vendor:80", billing)
		connector.System.Sockets = 1
		connection := dialPipes(t, connector, inTurn(billed(1), response(429, fillIn(`{"busy":"CALL"}`, nthBill(1).Call))))
		connection.Send([]*batch.Vote{nthBill(1)})
		wantReceived(t, connection, nthBill(1).Call+` {"ref":"1"}`)
		connection.Send([]*batch.Vote{nthBill(2)})
		wantReceived(t, connection, "refused for 0 ms")
	})
}

func TestNoCacheAnswersAReadWhoseURLHasItsCall(t *testing.T) {
	const uncached = `[call.billing]
method = "GET"
path = "/prices/{patient}?reference={call}"
reply = [{status = [200], fields = {ref = "/id"}}]
`
	synctest.Test(t, func(t *testing.T) {
		const longAgo = 1
		connector := mapped(t, "vendor:80", uncached)
		connector.readOnly = true
		connection := dialPipes(t, connector, inTurn(billed(700), billed(longAgo)))
		connection.Send([]*batch.Vote{nthBill(700)})
		wantReceived(t, connection, nthBill(700).Call+` {"ref":"700"}`)
		connection.Send([]*batch.Vote{nthBill(701)})
		wantReceived(t, connection, "no answer ["+nthBill(701).Call+"]")
	})
}

func TestACachedBodyAnswersTheSameReadOnTheSocketThatFilledTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connector := mapped(t, "vendor:80", reading)
		connector.readOnly, connector.System.Sockets = true, 1
		connection := dialPipes(t, connector, inTurn(billed(1), billed(1)+billed(2), billed(1)))
		connection.Send([]*batch.Vote{nthBill(1)})
		wantReceived(t, connection, nthBill(1).Call+` {"ref":"1"}`)
		connection.Send([]*batch.Vote{{Call: nthBill(2).Call, Request: billVote("p2").Request}})
		wantReceived(t, connection, nthBill(1).Call+` {"ref":"1"}`)
		wantReceived(t, connection, nthBill(2).Call+` {"ref":"2"}`)
		connection.Send([]*batch.Vote{nthBill(3)})
		wantReceived(t, connection, nthBill(3).Call+` {"ref":"1"}`)
	})
}

func TestAResponseThatNamesBothCallsIsThisOnesOnceTheOtherHasHadItsOwn(t *testing.T) {
	first, second := nthBill(2), nthBill(3)
	refusal := response(429, `{"rejected":"`+second.Call+`","for":"`+first.Call+`"}`)
	for firstGets, want := range map[string]string{billed(2): "refused for 0 ms", response(502, ``): "no answer [" + second.Call + "]"} {
		synctest.Test(t, func(t *testing.T) {
			connector := mapped(t, "vendor:80", billing)
			connector.System.Sockets = 1
			gateway := inTurn(billed(1), firstGets, refusal)
			connection := dialPipes(t, connector, gateway)
			for _, vote := range []*batch.Vote{nthBill(1), first} {
				connection.Send([]*batch.Vote{vote})
				if _, err := connection.Receive(); err != nil {
					connection = dialPipes(t, connector, gateway)
				}
			}
			connection.Send([]*batch.Vote{second})
			wantReceived(t, connection, want)
		})
	}
}

func TestAVendorMayChangeTheCaseOfACallsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &pipeServer{responder: func() func(*http.Request) string {
			return func(r *http.Request) string {
				call := strings.Replace(r.URL.Query().Get("reference"), "a:3:h1:RX3", "a:2:h1:RX2", 1)
				return response(200, fillIn(`{"id":#,"for":"CALL"}`, strings.ToLower(call)))
			}
		}}
		connector := mapped(t, "vendor:80", billing)
		for _, step := range []struct{ call, want string }{
			{"a:1:h1:1001:billing:1", `CALL {"ref":"1"}`}, {"a:2:h1:RX2:billing:1", `CALL {"ref":"2"}`}, {"a:3:h1:RX3:billing:1", "no answer [CALL]"},
		} {
			connection := dialPipes(t, connector, server)
			connection.Send([]*batch.Vote{{Call: step.call, Request: billVote("p1").Request}})
			wantReceived(t, connection, fillIn(step.want, step.call))
		}
	})
}
