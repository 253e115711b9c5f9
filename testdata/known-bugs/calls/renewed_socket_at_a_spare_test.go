// Copy to: internal/node/connector

package connector

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
)

// The first controller keeps its sockets, and each new one leads to the spare.
func TestASetThatOneDatabaseHasNamedTakesNoCallToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var moved, spareWasCalled atomic.Bool
		server := &pipeServer{responder: func() func(*http.Request) string {
			isSpare := moved.Load()
			return func(request *http.Request) string {
				if request.ContentLength > int64(len(`{"settle":"store:name"}`+"\n")) {
					spareWasCalled.Store(isSpare)
					return answerTo("c")
				}
				return response(200, fmt.Sprintf(`{"call":"store:name","reply":{"ref":"spare %t"}}`, isSpare))
			}
		}}
		system := &config.System{Address: "cabinet", Sockets: 8, Settle: true}
		connection, err := (&Connector{System: system, CallTime: 3 * time.Second}).dialHTTP(t.Context(), server.dial)
		must(t, err)
		defer time.Sleep(2 * maxKeepAlive) // for the canaries to end
		defer connection.Close()
		connection.Send([]*batch.Vote{{Call: "store:name", Challenge: true}})
		wantReceived(t, connection, `store:name {"ref":"spare false"}`)

		moved.Store(true)
		time.Sleep(10 * time.Second)
		connection.Send([]*batch.Vote{{Call: "c", Request: []byte(`{"drug":"d0001"}`)}})
		if _, _ = connection.Receive(); spareWasCalled.Load() {
			t.Error("the call went to the spare")
		}
	})
}
