package shimd

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/connector"
	"larchfield.example/unidose/internal/node/loop"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

// pollAll returns a node that polls that many connections, numbered from 0, and their other ends.
func pollAll(t *testing.T, count int, flush func(n *node)) (n *node, systems []net.Conn) {
	n = &node{
		deployment: &config.Deployment{App: pharmacy.Definition}, connections: map[uint64]connector.Connection{},
		core: shim.New(shim.Config{}, nil), complaints: newComplaints(pharmacy.Definition.Rules),
	}
	n.loop = loop.New(func() {}, func() (bool, error) { flush(n); return false, nil })
	go n.loop.Run(t.Context())
	listener := listenAt(t, "127.0.0.1:0")
	outside, err := connector.APIs{}.Connector(n.deployment, &config.System{Name: "cabinet", Address: listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	for number := range uint64(count) {
		connection, err := outside.Dial(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		system, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { system.Close() })
		systems = append(systems, system)
		n.loop.Call(func() { n.poll(&instance{connector: outside}, number, connection.(connector.Pollable)) })
	}
	return n, systems
}

func TestThreadsThatShareATurnWriteEachCallOnceAndInOrder(t *testing.T) {
	const count, calls = 3 * socketsPerPart, 3
	n, systems := pollAll(t, count, func(n *node) { n.readPolled() })
	var batches []shim.Batch
	for i := range uint64(count*calls + count) {
		batches = append(batches, shim.Batch{On: i % count, Votes: []*batch.Vote{{Call: fmt.Sprint(i)}}})
	}
	n.loop.Call(func() { forward(batches[:count*calls], n.connections) })
	n.loop.Call(func() { forward(batches[count*calls:], n.connections) })
	for number, system := range systems {
		_ = system.SetReadDeadline(time.Now().Add(time.Minute))
		lines := bufio.NewScanner(system)
		for i := number; i < len(batches); i += count {
			if lines.Scan(); lines.Text() != fmt.Sprintf(`{"settle":"%d"}`, i) {
				t.Fatalf("connection %d got %q in place of call %d: %v", number, lines.Text(), i, lines.Err())
			}
		}
	}
}

func TestAFloodOfRepliesIsReadAFewAtATimeAndWhole(t *testing.T) {
	const flood = 10 * maxOddities
	turns := make(chan []*wire.Reply, flood)
	_, systems := pollAll(t, 1, func(n *node) {
		for _, p := range n.readable {
			var h harvest
			var replies []*wire.Reply
			p.owed = 5
			n.reap(p, &h)
			for _, heard := range h.heard {
				replies = append(replies, heard.reply)
			}
			select {
			case turns <- replies:
			default:
			}
		}
		n.readable = nil
	})
	var text strings.Builder
	for i := range flood {
		fmt.Fprintf(&text, `{"call":"%d","reply":{"n":%[1]d}}`+"\n", i)
	}
	fmt.Fprint(systems[0], text.String())
	for i := 0; i < flood; {
		replies := <-turns
		if len(replies) > 5+maxOddities {
			t.Fatalf("a turn took %d replies, of which 5 were owed", len(replies))
		}
		for _, reply := range replies {
			if reply.Call != fmt.Sprint(i) || string(reply.Body) != fmt.Sprintf(`{"n":%d}`, i) {
				t.Fatalf("reply %d is %v", i, reply)
			}
			i++
		}
	}
}
