// Copy to: internal/node/connector

package connector

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// A gateway has one connection to the vendor, which refuses one bill and performs the next. In the control it sends its refusal only once.
func TestACopyOfABareRefusalVoidsNoCallOnAnotherSocket(t *testing.T) {
	for name, copies := range map[string]int{"control": 1, "doubled": 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				upstream := make(chan string, copies+1)
				for range copies {
					upstream <- response(429, `{}`)
				}
				upstream <- response(200, `{"id":2}`)
				gateway := &pipeServer{responder: func() func(*http.Request) string {
					return func(*http.Request) string { return <-upstream }
				}}
				connector := mapped(t, "vendor:80", billing)
				earlier, later := dialPipes(t, connector, gateway), dialPipes(t, connector, gateway)
				earlier.Send([]*batch.Vote{nthBill(1)})
				wantReceived(t, earlier, "refused for 0 ms")
				later.Send([]*batch.Vote{nthBill(2)})
				if got := describe(later.Receive()); strings.HasPrefix(got, "refused") {
					t.Errorf("the bill that was performed is %s", got)
				}
			})
		})
	}
}
