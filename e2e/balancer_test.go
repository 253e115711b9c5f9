package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/setup/config"
)

// A balancer is an HTTP address. Once its first controller has had the lost call, it leads to that or to a spare.
type balancer struct {
	*swap
	first, spare *database
	// picksSpare is given a socket's first question, or with perRequest each. closes says that a socket gets one answer.
	picksSpare         func(id string) bool
	perRequest, closes bool
}

type socketsDatabase struct{}

func (b *balancer) listen(t *testing.T) (address string) {
	server := httptest.NewUnstartedServer(b)
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, socketsDatabase{}, new(*database))
	}
	server.Config.SetKeepAlivesEnabled(!b.closes)
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func (b *balancer) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var asked struct{ Call, Settle string }
	_ = json.NewDecoder(request.Body).Decode(&asked) // The shim's requests are sound.
	id, picked := cmp.Or(asked.Call, asked.Settle), request.Context().Value(socketsDatabase{}).(**database)
	b.mu.Lock()
	defer b.mu.Unlock()
	if *picked == nil || b.perRequest {
		if *picked = b.first; b.heard > 0 && b.picksSpare(id) {
			*picked = b.spare
		}
	}
	b.at, b.losing = *picked, b.heard == 0
	line := b.answer(id, asked.Call != "")
	if line == "" {
		panic(http.ErrAbortHandler)
	}
	fmt.Fprint(w, line)
}

func allBalancers() (balancers []*balancer) {
	add := func(kind string, performs bool, b balancer) {
		n := len(balancers)
		b.swap = &swap{hospital: fmt.Sprint("h", 900+n), before: "an answer", successor: kind, store: n%2 == 0, performs: performs}
		b.first, b.spare = &database{"first", map[string]string{}}, &database{"spare", map[string]string{}}
		balancers = append(balancers, &b)
	}
	byLot := func() func(string) bool {
		random := rand.New(rand.NewPCG(2200, uint64(len(balancers))))
		return func(string) bool { return random.IntN(2) == 0 }
	}
	for range 2 {
		add("the worst pick for each socket", true, balancer{picksSpare: func(id string) bool { return strings.Contains(id, ":lost:") }})
	}
	for range 24 {
		add("a lot for each socket, which is closed", true, balancer{picksSpare: byLot(), closes: true})
	}
	for range 24 {
		add("a lot for each request", true, balancer{picksSpare: byLot(), perRequest: true})
	}
	for n := range 4 {
		add("itself", false, balancer{picksSpare: func(string) bool { return false }, closes: n < 2})
	}
	return balancers
}

func TestAnAddressThatAlternatesBetweenTwoDatabasesReleasesNoDoseAgain(t *testing.T) {
	balancers := allBalancers()
	c := startCell(t, func(d *config.Deployment) {
		cabinet, _ := d.System("cabinet") // Every deployment has one.
		own := *cabinet
		own.Protocol, own.Path, own.Sockets, own.Ordered, own.Standin = config.ProtocolHTTP, "/", 8, false, nil
		for _, b := range balancers {
			own.Instance, own.Tenants, own.Address, own.Store = b.hospital, []string{b.hospital}, b.listen(t), &b.store
			d.Systems = append(d.Systems, own)
		}
		d.Timing.Silence.Duration, d.Timing.Call.Duration = time.Second, 6*time.Second
	})
	for _, b := range balancers {
		c.caller.place("a1", b.order("earlier"))
	}
	for _, b := range balancers {
		c.caller.put("a1", b.order("lost"), "Prefer", "wait=0")
	}
	for _, b := range balancers {
		eventually(t, func() error {
			got := c.caller.get("a1", b.order("lost"))
			if got.record().State != client.Dispensed && (b.successor == "itself" || !b.isLeftToAPerson(c)) {
				return fmt.Errorf("%s: the order is %s", b, got)
			}
			return nil
		})
	}
	for _, b := range balancers {
		if _, doses := b.counts(); doses != 1 {
			t.Errorf("%s: %d doses left", b, doses)
		}
	}
}
