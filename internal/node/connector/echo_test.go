package connector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"larchfield.example/unidose/internal/core/wire/batch"
)

var (
	echoedBilling = echoing(billing, "/for")
	headerBilling = echoing(billing, "header:x-for")
)

func echoing(mapping, place string) string {
	return strings.Replace(mapping, "unshared = true", fmt.Sprintf("echo = %q", place), 1)
}

// inTurn answers each request with the next of those responses, on whichever socket. So does a gateway with one connection to its vendor.
func inTurn(responses ...string) *pipeServer {
	queue := make(chan string, len(responses))
	for _, next := range responses {
		queue <- next
	}
	return &pipeServer{responder: func() func(*http.Request) string {
		return func(*http.Request) string { return <-queue }
	}}
}

func about(n, status int, body string) string { return response(status, fillIn(body, nthBill(n).Call)) }

func billed(n int) string { return about(n, 200, `{"id":#,"for":"CALL"}`) }

func throttled(n int) string { return about(n, 429, `{"for":"CALL"}`) }

func withHeader(text string, calls ...string) string {
	for _, call := range calls {
		text = strings.Replace(text, "\r\n", "\r\nX-For: "+call+"\r\n", 1)
	}
	return text
}

func TestAResponseCountsOnlyIfItNamesItsCall(t *testing.T) {
	const doubt, void, reply = "no answer [CALL]", "refused for 0 ms", `CALL {"ref":"2"}`
	own, other := nthBill(2).Call, nthBill(1).Call
	for name, c := range map[string]struct{ mapping, response, want string }{
		"its reply":                       {echoedBilling, billed(2), reply},
		"its refusal":                     {echoedBilling, throttled(2), void},
		"its id in another case":          {echoedBilling, response(200, `{"id":2,"for":"`+strings.ToUpper(own)+`"}`), reply},
		"its refusal, busy with another":  {echoedBilling, about(2, 429, `{"for":"CALL","busy":"`+other+`"}`), void},
		"another's reply":                 {echoedBilling, billed(1), doubt},
		"another's refusal":               {echoedBilling, throttled(1), doubt},
		"another's refusal, busy with it": {echoedBilling, about(1, 429, `{"for":"CALL","busy":"`+own+`"}`), doubt},
		"a bare refusal":                  {echoedBilling, response(429, `{}`), doubt},
		"a refusal that is not JSON":      {echoedBilling, response(429, own), doubt},
		"a reply with only a ref":         {echoedBilling, response(200, `{"id":2}`), doubt},
		"a later attempt's reply":         {echoedBilling, about(2, 200, `{"id":2,"for":"CALL0"}`), doubt},
		"two ids":                         {echoedBilling, about(2, 200, `{"id":2,"for":"CALL","for":"`+other+`"}`), doubt},
		"its reply, by a header":          {headerBilling, withHeader(response(200, `{"id":2}`), own), reply},
		"its refusal, by a header":        {headerBilling, withHeader(response(429, `slow down`), own), void},
		"another's header":                {headerBilling, withHeader(billed(2), other), doubt},
		"two headers":                     {headerBilling, withHeader(billed(2), other, own), doubt},
		"no header":                       {headerBilling, billed(2), doubt},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection := dialPipes(t, mapped(t, "vendor:80", c.mapping), inTurn(c.response))
				connection.Send([]*batch.Vote{nthBill(2)})
				wantReceived(t, connection, fillIn(c.want, own))
			})
		})
	}
}

// The vendor sends each of its responses twice in turn, so that the gateway's later ones are one call behind.
func TestNoDoubledResponseAnswersACallOnAnotherSocket(t *testing.T) {
	responses := []string{billed(0), throttled(1), billed(2), response(429, `{}`), billed(4), billed(5)}
	undisturbed := []string{`CALL {"ref":"0"}`, "refused for 0 ms", `CALL {"ref":"2"}`, "no answer [CALL]", `CALL {"ref":"4"}`, `CALL {"ref":"5"}`}
	for doubled := range responses {
		synctest.Test(t, func(t *testing.T) {
			connector := mapped(t, "vendor:80", echoedBilling)
			gateway := inTurn(append(responses[:doubled+1:doubled+1], responses[doubled:]...)...)
			for n, want := range undisturbed {
				if n > doubled {
					want = "no answer [CALL]"
				}
				connection := dialPipes(t, connector, gateway)
				connection.Send([]*batch.Vote{nthBill(n)})
				wantReceived(t, connection, fillIn(want, nthBill(n).Call))
			}
		})
	}
}

func TestACrossedResponseProvesThatAVoidedCallWasPerformed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connector, gateway := mapped(t, "vendor:80", echoedBilling), inTurn(throttled(1), billed(1))
		one, other := dialPipes(t, connector, gateway), dialPipes(t, connector, gateway)
		one.Send([]*batch.Vote{nthBill(1)})
		wantReceived(t, one, "refused for 0 ms")
		other.Send([]*batch.Vote{nthBill(2)})
		wantReceived(t, other, nthBill(1).Call+` {"ref":"1"}`, "no answer ["+nthBill(2).Call+"]")
	})
}

func TestALookupsResponseNamesItsCallByEchoOrByItsWhen(t *testing.T) {
	byWhen := strings.Replace(echoedBilling, `"/state" = "done"`, `"/found/for" = "{call}"`, 1)
	for name, c := range map[string]struct{ mapping, response, want string }{
		"by echo":           {echoedBilling, about(2, 200, `{"state":"done","item":2,"for":"CALL"}`), `CALL {"ref":"2"}`},
		"by its when":       {byWhen, about(2, 200, `{"item":2,"found":{"for":"CALL"}}`), `CALL {"ref":"2"}`},
		"by neither":        {echoedBilling, response(200, `{"state":"done","item":2}`), "no answer [CALL]"},
		"another's by echo": {echoedBilling, about(1, 200, `{"state":"done","item":1,"for":"CALL"}`), "no answer [CALL]"},
		"another's by when": {byWhen, about(1, 200, `{"item":1,"found":{"for":"CALL"}}`), "no answer [CALL]"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection, lookup := dialPipes(t, mapped(t, "vendor:80", c.mapping), inTurn(c.response)), nthBill(2)
				lookup.Lookup = true
				connection.Send([]*batch.Vote{lookup})
				wantReceived(t, connection, fillIn(c.want, lookup.Call))
			})
		})
	}
}

func TestARefusalMayNameAnEarlierCallOfItsSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := dialPipes(t, mapped(t, "vendor:80", echoedBilling), inTurn(billed(1), about(2, 429, `{"for":"CALL","busy":"`+nthBill(1).Call+`"}`)))
		connection.Send([]*batch.Vote{nthBill(1), nthBill(2)})
		wantReceived(t, connection, nthBill(1).Call+` {"ref":"1"}`, "refused for 0 ms")
	})
}

func TestACachedBodyAnswersTheSameReadIfEachHasItsOwnSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := dialPipes(t, mapped(t, "vendor:80", billing), inTurn(billed(1), billed(1)))
		connection.Send([]*batch.Vote{nthBill(1), nthBill(2)})
		wantReceived(t, connection, nthBill(1).Call+` {"ref":"1"}`, nthBill(2).Call+` {"ref":"1"}`)
	})
}
