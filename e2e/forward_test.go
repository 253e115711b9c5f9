package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"testing"
)

func TestForwardGoesOnOnceTheAuthorityHasBeenReplaced(t *testing.T) {
	c := startCell(t)
	var told sync.Map
	ehr := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		resource, _ := io.ReadAll(r.Body)
		told.Store(strings.Contains(string(resource), "afterwards"), true)
		w.WriteHeader(http.StatusNoContent)
	}))
	defer ehr.Close()
	forward := exec.Command(c.binary(), "forward", c.deployment.Dir, "--hospital", "h900", "--to", ehr.URL, "--patience", "1s")
	must(t, forward.Start())
	defer func() { _, _ = forward.Process.Kill(), forward.Wait() }()
	placeAndAwait := func(id string) {
		c.caller.place("a1", newOrder(id, "ann", "d0004", 1))
		eventually(t, func() error {
			if _, isTold := told.Load(id == "afterwards"); !isTold {
				return fmt.Errorf("the EHR has not heard of %s", id)
			}
			return nil
		})
	}

	placeAndAwait("before")
	for _, step := range []string{"add", "switch", "drop"} {
		c.unidose("authority", step, c.deployment.Dir)
	}
	c.kill(replicas...)
	c.restart(replicas...)
	c.caller = c.newCaller(http2)
	c.awaitServing()
	placeAndAwait("afterwards")
}
