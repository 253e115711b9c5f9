package shimd

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/lab/clustertest"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

func TestAnOutvotedReplicaShowsInTheMetrics(t *testing.T) {
	d := clustertest.Deploy(t)
	system, member, _ := d.Shim("shim-cabinet")
	listenAt(t, system.Address) // It takes calls, and answers none.
	var granted epochs
	for _, replica := range d.Cells[0].Replicas {
		request := `{"quantity":1}`
		if replica.Name == "a4" {
			request = `{"quantity":100}`
		}
		keepVoting(t, d, replica, request, &granted)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	stopped := make(chan error)
	go func() { stopped <- Run(ctx, d, member.Name) }()
	defer func() { stop(); <-stopped }()

	const series = `unidose_shim_dissents_total{node="shim-cabinet",replica=`
	var text []byte
	counted := regexp.MustCompile(regexp.QuoteMeta(series+`"a4",system="cabinet"} `) + `([1-9]\d*)`)
	for !counted.Match(text) {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("a4's dissent was never counted:\n%s", text)
		}
		if response, err := http.Get("http://" + member.Monitor + "/metrics"); err == nil {
			text, _ = io.ReadAll(response.Body)
			response.Body.Close()
		}
	}
	if count, _ := strconv.Atoi(string(counted.FindSubmatch(text)[1])); count > granted.count() {
		t.Errorf("a4 dissented once in each of at most %d epochs, and yet:\n%s", granted.count(), text)
	}
	if !strings.Contains(string(text), series+`"a1",system="cabinet"} 0`) {
		t.Errorf("a1 voted with the rest, and yet:\n%s", text)
	}
}

// epochs numbers the nonces that a shim has held.
type epochs struct {
	sync.Mutex
	nonces []uint64
}

func (e *epochs) numberOf(nonce uint64) uint64 {
	e.Lock()
	defer e.Unlock()
	if !slices.Contains(e.nonces, nonce) {
		e.nonces = append(e.nonces, nonce)
	}
	return uint64(slices.Index(e.nonces, nonce) + 1)
}

func (e *epochs) count() int {
	e.Lock()
	defer e.Unlock()
	return len(e.nonces)
}

// keepVoting plays a replica that grants each epoch, and binds one call to it. A starved shim may give its first one up.
func keepVoting(t *testing.T, d *config.Deployment, replica config.Replica, request string, granted *epochs) {
	identity, err := keys.Load(d.Dir, replica.Name)
	if err != nil {
		t.Fatal(err)
	}
	go transport.Serve(t.Context(), listenAt(t, replica.Peer), identity, func(conn *transport.Conn) {
		var epoch uint64
		news := &wire.ToShim{Streams: []*wire.Stream{{}}}
		for heard := new(wire.FromShim); conn.Receive(heard) == nil; heard = new(wire.FromShim) {
			switch {
			case len(heard.Holds) == 0: // Nothing has changed.
			case heard.Holds[0].Nonce == 0:
				news = &wire.ToShim{Streams: []*wire.Stream{{Epoch: epoch}}}
			default:
				epoch = granted.numberOf(heard.Holds[0].Nonce)
				vote := &batch.Vote{Call: fmt.Sprint("a:1:h:o:cabinet:", epoch), Request: []byte(request)}
				news = &wire.ToShim{Streams: []*wire.Stream{{Epoch: epoch, Nonce: heard.Holds[0].Nonce, Shim: conn.Name, Open: true, First: 1, Votes: batch.PackVotes(vote)}}}
			}
			conn.Send(news)
		}
	})
}

func listenAt(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}
