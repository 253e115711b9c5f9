package connector

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// In trustingBilling, any success that names the call is its reply.
var trustingBilling = `idempotency = {header = "Key", kept = "1h"}` + "\n" +
	strings.Replace(echoedBilling, `[200], fields = {ref = "/id"}`, `[200, 201], fields = {ref = "{call}"}`, 1)

const noAnswer = "no answer [CALL]"

func TestARedeliveryTakesNoResponseThatMayBeALookups(t *testing.T) {
	withNoLookup, _, _ := strings.Cut(trustingBilling, "[call.billing.lookup]")
	unshared := strings.Replace(trustingBilling, `echo = "/for"`, "unshared = true", 1)
	const reply = `CALL {"ref":"CALL"}`
	for name, c := range map[string]struct{ mapping, response, want string }{
		"nothing found":           {trustingBilling, about(1, 200, `{"for":"CALL","items":[]}`), noAnswer},
		"found under way":         {trustingBilling, about(1, 200, `{"for":"CALL","id":1,"state":"queued"}`), noAnswer},
		"created":                 {trustingBilling, about(1, 201, `{"for":"CALL"}`), reply},
		"there is no lookup":      {withNoLookup, about(1, 200, `{"for":"CALL"}`), reply},
		"no connection is shared": {unshared, about(1, 200, `{"for":"CALL"}`), reply},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection, again := dialPipes(t, mapped(t, "vendor:80", c.mapping), inTurn(c.response)), nthBill(1)
				again.Redelivery = true
				connection.Send([]*batch.Vote{again})
				wantReceived(t, connection, strings.ReplaceAll(c.want, "CALL", again.Call))
			})
		})
	}
}

func TestACallThatStillWaitsTakesNoResponseOfItsLookup(t *testing.T) {
	for _, crossed := range []string{about(1, 200, `{"for":"CALL","items":[]}`), throttled(1), about(1, 409, `{"for":"CALL","id":1}`)} {
		synctest.Test(t, func(t *testing.T) {
			connector, doubled := mapped(t, "vendor:80", trustingBilling), make(chan string)
			first := dialPipes(t, connector, &pipeServer{responder: func() func(*http.Request) string {
				return func(*http.Request) string { return <-doubled }
			}})
			first.Send([]*batch.Vote{nthBill(1)})
			second, lookup := dialPipes(t, connector, inTurn(crossed)), nthBill(1)
			lookup.Lookup = true
			second.Send([]*batch.Vote{lookup})
			wantReceived(t, second, fillIn(noAnswer, lookup.Call))
			doubled <- crossed
			wantReceived(t, first, fillIn(noAnswer, lookup.Call))
		})
	}
}

func TestALookupByIDAloneTakesNoResponseThatTheCallWouldNot(t *testing.T) {
	byID := strings.NewReplacer(`"/state" = "done"`, `"/for" = "{call}"`, `[200], fields`, `[200], when = {"/state" = "done"}, fields`).Replace(echoedBilling)
	for body, want := range map[string]string{
		`{"for":"CALL","item":1,"id":1,"state":"done"}`:   `CALL {"ref":"1"}`,
		`{"for":"CALL","item":1}`:                         `CALL {"ref":"1"}`,
		`{"for":"CALL","item":1,"id":1,"state":"queued"}`: noAnswer,
		`{"for":"CALL","item":1,"error":"no account"}`:    noAnswer,
	} {
		synctest.Test(t, func(t *testing.T) {
			connection, lookup := dialPipes(t, mapped(t, "vendor:80", byID), inTurn(about(1, 200, body))), nthBill(1)
			lookup.Lookup = true
			connection.Send([]*batch.Vote{lookup})
			wantReceived(t, connection, fillIn(want, lookup.Call))
		})
	}
}
