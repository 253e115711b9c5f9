package connector

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// The copy comes on a new connection, as it may through a gateway that shares its own.
func TestAResponseThatWasAnotherCallsMakesNoReplyOnAnySocket(t *testing.T) {
	const reading = `headers = {X-Call = "{call}"}
[call.billing]
method = "GET"
path = "/prices/{patient}"
reply = [{status = [200], fields = {ref = "/id"}}]
`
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
