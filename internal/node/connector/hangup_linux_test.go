package connector

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

// Nothing closes stirred, as when the process has just woken and the socket's reader has not yet run.
func TestASocketThatTheServerClosedDuringAPauseTakesNoCall(t *testing.T) {
	listener := listenAnywhere(t)
	ours, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer ours.Close()
	theirs, err := listener.Accept()
	must(t, err)
	p := &pool{Connector: &Connector{System: &config.System{}, CallTime: time.Hour}, received: make(chan received, 1), closed: t.Context(), ports: newPortBudget()}
	call := queued{callVote("c"), time.Now()}
	sockets := []*idleSocket{{Conn: ours}, {Conn: tls.Client(ours, &tls.Config{})}}

	_, err = theirs.Write([]byte("\r\n"))
	must(t, err)
	for _, socket := range sockets {
		if p.take(call, socket) == nil {
			t.Fatal("an open socket took no call")
		}
	}

	must(t, theirs.Close())
	_, err = io.Copy(io.Discard, ours) // until the end has arrived
	must(t, err)
	for _, socket := range sockets {
		if p.take(call, socket) != nil {
			t.Fatal("a closed socket took the call")
		}
		if _, handedBack := errors.AsType[*Unsent]((<-p.received).err); !handedBack {
			t.Error("the call was not handed back")
		}
	}
}
