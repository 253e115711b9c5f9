package shim_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestARelayIsMarkedWithTheCellThatAskedAndCannotFillAnOutbox(t *testing.T) {
	r := newRig(t)
	r.AddCell("b")
	message := &wire.ToShim{}
	for range 100 {
		for _, call := range []string{"junk", "a:1:h1:o1:billing:1", "a:1:h1:o1:cabinet:1"} {
			message.Relays = append(message.Relays, &wire.Relay{Cell: "a", Reply: &wire.Reply{Call: call, Body: make([]byte, 50_000), RelayedBy: "c"}})
		}
	}
	for range 10 {
		r.FromReplica(1, 5, message)
	}
	r.flush()
	replies := reported(r, (*wire.Command).GetReply)
	if len(replies) == 0 || len(replies) > 10 {
		t.Fatalf("%d replies were relayed", len(replies))
	}
	for _, reply := range replies {
		if reply.RelayedBy != "b" || reply.Call != "a:1:h1:o1:cabinet:1" {
			t.Errorf("a reply to %s was relayed for cell %q", reply.Call, reply.RelayedBy)
		}
	}
}

func TestARelayedVoidIsAsProvenAsItWas(t *testing.T) {
	for _, proven := range []bool{true, false} {
		r := newRig(t)
		r.AddCell("b")
		r.FromReplica(1, 5, &wire.ToShim{Relays: []*wire.Relay{{Cell: "a", Reply: &wire.Reply{Call: "a:1:h1:o1:cabinet:1", Proven: proven}}}})
		r.flush()
		if replies := reported(r, (*wire.Command).GetReply); len(replies) != 1 || replies[0].Proven != proven {
			t.Errorf("a void with proven %t was relayed as %v", proven, replies)
		}
	}
}
