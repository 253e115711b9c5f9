package e2e

import (
	"context"
	"crypto/tls"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/flood"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// promptly is how long an honest client waits beside a flood. It is below the time after
// which a port gives up on a silent connection, and far above what a slow machine needs.
const promptly = 9 * time.Second

// flood lasts until the test ends.
func (c *cell) flood(t *testing.T, address string, connections int, behave flood.Behaviour) {
	wait, err := flood.Flood{Address: address, Connections: connections, Behave: behave}.Start(t.Context())
	must(t, err)
	t.Cleanup(wait)
}

var goroutinesSeries = regexp.MustCompile(`(?m)^go_goroutines (\d+)`)

// mostGoroutines watches a replica for a few seconds. Each stream that it holds has one.
func (c *cell) mostGoroutines(replica string) (most int) {
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(250 * time.Millisecond) {
		if found := goroutinesSeries.FindSubmatch(c.caller.send(replica, http.MethodGet, "/metrics", nil).body); found != nil {
			count, _ := strconv.Atoi(string(found[1]))
			most = max(most, count)
		}
	}
	return most
}

// Each flood is run alone here. `unidose-lab chaos --floods` runs them all at once, under load.
func TestNoFloodKeepsAnHonestClientOut(t *testing.T) {
	var hostile string
	c := startCell(t, func(d *config.Deployment) {
		var err error
		hostile, err = access.Issue(d.App, d.Dir, "hostile", []string{"h901"}, []access.Role{access.Submitting, access.Reading})
		must(t, err)
	})
	trust, err := keys.Trusting(c.deployment.Dir)
	must(t, err)
	_, shim, err := c.deployment.Shim("shim-cabinet")
	must(t, err)
	dispense := func(t *testing.T, caller *caller, replica, id string) {
		order := newOrder(id, id, "d0001", 1)
		order.Cabinet = id
		if got := caller.place(replica, order); got.record().State != "dispensed" {
			t.Errorf("an honest order got %v", got)
		}
	}

	t.Run("silence at three peer ports, and a restarted shim", func(t *testing.T) {
		for _, name := range c.byRank()[:3] {
			c.flood(t, c.member(name).Peer, 1280, flood.Silent)
		}
		c.kill(shim.Name)
		c.restart(shim.Name)
		dispense(t, c.caller, "a1", "peers")
	})
	t.Run("silence at the HL7 door", func(t *testing.T) {
		c.flood(t, c.member("a1").Ports["mllp"], 1280, flood.Silent)
		ctx, cancel := context.WithTimeout(t.Context(), promptly)
		defer cancel()
		conn, err := (&tls.Dialer{Config: trust}).DialContext(ctx, "tcp", c.member("a1").Ports["mllp"])
		must(t, err)
		conn.Close()
	})
	t.Run("silence at a shim's monitor", func(t *testing.T) {
		c.flood(t, shim.Monitor, 640, flood.Silent)
		response, err := (&http.Client{Timeout: promptly}).Get("http://" + shim.Monitor + "/readyz")
		must(t, err)
		response.Body.Close()
	})
	t.Run("a stranger's stalled streams", func(t *testing.T) {
		c.flood(t, c.member("a2").API, 4, flood.Streams{Count: 8000, Path: "/v1/status", Stalled: true}.Behave)
		if most := c.mostGoroutines("a2"); most == 0 || most > 500 {
			t.Errorf("the replica had %d goroutines", most)
		}
		dispense(t, c.newCaller(http2), "a2", "strangers")
	})
	t.Run("a token's bodies that never come", func(t *testing.T) {
		c.flood(t, c.member("a3").API, 4, flood.Streams{Count: 8000, Path: "/v1/hospitals/h901/orders/o", Token: hostile, Unfinished: true}.Behave)
		if most := c.mostGoroutines("a3"); most == 0 || most > 14000 {
			t.Errorf("the replica had %d goroutines", most)
		}
		dispense(t, c.newCaller(http2), "a3", "bodies")
	})
	t.Run("5,000 exports at a time by one token", func(t *testing.T) {
		var orders sync.WaitGroup
		for i := range 256 { // A page of them.
			orders.Go(func() { dispense(t, c.caller, "a4", "page"+strconv.Itoa(i)) })
		}
		orders.Wait()
		c.flood(t, c.member("a4").API, 1, flood.Streams{Count: 5000, Path: "/v1/export", Token: hostile}.Behave)
		for range 30 {
			time.Sleep(50 * time.Millisecond)
			if got := c.caller.send("a4", http.MethodGet, "/v1/export", nil); got.status != http.StatusOK {
				t.Fatalf("another token's export got %v", got)
			}
		}
		dispense(t, c.caller, "a4", "exports")
	})
	t.Run("2,000 honest connections at once are no flood", func(t *testing.T) {
		caller := c.newCaller(http1)
		caller.http.Transport.(*http.Transport).MaxIdleConnsPerHost = 2000
		var callers sync.WaitGroup
		for range 2000 {
			callers.Go(func() { caller.send("a5", http.MethodGet, "/v1/status", nil) })
		}
		// A machine may be too slow for so many handshakes, but the port must not be too small.
		if callers.Wait(); regexp.MustCompile(`being cut off.*` + c.member("a5").API + `|losing connections`).MatchString(c.log("a5")) {
			t.Error("some were evicted")
		}
	})
	c.auditAllAcknowledged()
}
