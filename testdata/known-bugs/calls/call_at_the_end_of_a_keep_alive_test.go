// Copy to: internal/node/connector

package connector

import (
	"net"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

// N252. A pause has kept the socket from being renewed, and the server's close is on its way.
func TestASocketThatHasBeenIdleForAllOfTheKeepAliveTakesNoCall(t *testing.T) {
	ours, theirs := net.Pipe()
	defer theirs.Close()
	p := &pool{Connector: &Connector{System: &config.System{Sockets: 4}, CallTime: time.Hour}, received: make(chan received, 1), closed: t.Context()}
	socket := &idleSocket{Conn: ours, keepAlive: &keepAlive{lasted: 2 * time.Second}, since: time.Now().Add(-2 * time.Second)}
	if p.take(queued{callVote("c"), time.Now()}, socket) != nil {
		t.Error("it took the call")
	}
}
