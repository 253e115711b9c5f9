package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
)

func TestAMappingWithNoKindServesOrdersAndIsSentNoMovementUntilItIsMended(t *testing.T) {
	bills := make(chan string, 9)
	vendor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bills <- string(body)
		fmt.Fprint(w, `{}`)
	}))
	t.Cleanup(vendor.Close)
	mapping := filepath.Join(t.TempDir(), "billing.toml")
	mapWith := func(more string) {
		must(t, os.WriteFile(mapping, fmt.Appendf(nil, `unshared = true
[call.billing]
method = "POST"
path = "/charges/{call}"
body = {cents = "{amount_cents}"%s}
reply = [{status = [200], fields = {ref = "{call}"}}]`, more), 0o600))
	}
	mapWith("")
	c := startCell(t, func(d *config.Deployment) {
		billing := &d.Systems[slices.IndexFunc(d.Systems, func(s config.System) bool { return s.Name == "billing" })]
		*billing = config.System{Name: "billing", Shims: billing.Shims, Address: vendor.Listener.Addr().String(), Protocol: config.ProtocolREST, Mapping: mapping}
	})
	wantAnswer(t, c.caller.place("a1", newOrder("o1", "ann", "d0001", 1)), http.StatusOK, "dispensed")
	untold := newOrder("r1", "ann", "d0001", 1)
	eventually(t, func() error {
		got := c.reportOnce("a2", "returned", untold, "o1")
		said, _ := exec.Command(c.binary(), "status", c.deployment.Dir).CombinedOutput()
		if got.status != http.StatusAccepted || !strings.Contains(string(said), "billing, whose mapping lacks {kind}") {
			return fmt.Errorf("the return gets %s, and status says %s", got.body, said)
		}
		return nil
	})
	wantAnswer(t, c.caller.place("a3", newOrder("o2", "ann", "d0001", 2)), http.StatusOK, "dispensed")

	mapWith(`, kind = "{kind}"`)
	must(t, c.Kill("shim-billing"))
	c.restart("shim-billing")
	eventually(t, func() error { // Until then a bill may be bound to the shim that was killed, and nothing can settle it.
		if got := c.probe("shim-billing", "/metrics"); !regexp.MustCompile(`(?m)^unidose_shim_holds_epoch\{.*\} 1$`).Match(got.body) {
			return errors.New("the new shim holds no epoch")
		}
		return nil
	})
	wantAnswer(t, c.report("a5", "returned", untold, "o1"), http.StatusOK, "recorded", "came_off")
	wantAnswer(t, c.caller.place("a4", newOrder("o3", "ann", "d0001", 3)), http.StatusOK, "dispensed")
	wantAnswer(t, c.report("a5", "returned", newOrder("r2", "ann", "d0001", 1), "o2"), http.StatusOK, "recorded", "came_off")
	var got string
	for len(bills) > 0 {
		got += strings.TrimSpace(<-bills)
	}
	if got != `{"cents":101}{"cents":202}{"cents":-101,"kind":"returned"}{"cents":303}{"cents":-101,"kind":"returned"}` {
		t.Errorf("billing got %s", got)
	}
}
