package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
)

// A byHand takes the steps of one hospital's moves, in place of a mover.
type byHand struct {
	t        *testing.T
	caller   *caller
	hospital string
}

// byHand must follow grow. It waits for the two cells to be ready for each other, since a freeze soon ends.
func (c *cell) byHand(token, hospital string) byHand {
	grown, err := config.Load(c.deployment.App, c.deployment.Dir)
	must(c.t, err)
	caller := c.as(token)
	caller.cell = &cell{t: c.t, deployment: grown}
	eventually(c.t, func() error {
		if got := c.caller.send("a1", http.MethodGet, "/v1/placement", nil); !strings.Contains(string(got.body), `"b":`) {
			return fmt.Errorf("a1 has not heard of cell b: %v", got)
		}
		return nil
	})
	h := byHand{c.t, caller, hospital}
	h.ask("b1", http.MethodGet, "", "", http.StatusOK)
	return h
}

func (h byHand) ask(replica, method, path, body string, want int) string {
	h.t.Helper()
	got := insist(func() answer { return h.caller.send(replica, method, "/v1/moves/"+h.hospital+path, []byte(body)) })
	if got.status != want {
		h.t.Fatalf("%s met %s %.200s with %v, want %d", replica, method, body, got, want)
	}
	return string(got.body)
}

func (h byHand) step(replica, kind, value string, want int) {
	h.t.Helper()
	h.ask(replica, http.MethodPut, "", fmt.Sprintf(`{%q:%s}`, kind, value), want)
}

func (h byHand) moveTo(cell string) string {
	return fmt.Sprintf(`{"tenant":%q,"version":1,"from":"a","to":%q,"stage":"COPIED"}`, h.hospital, cell)
}

// lastPage begins a move to cell b, and returns its page after that slot.
func (h byHand) lastPage(after int) string {
	h.t.Helper()
	h.step("a1", "offer", h.moveTo("b"), http.StatusNoContent)
	h.step("a1", "freeze", h.moveTo("b"), http.StatusNoContent)
	return h.ask("a1", http.MethodGet, fmt.Sprint("/records?after=", after), "", http.StatusOK)
}

// with returns a JSON object with one member replaced, or without it if value is nil.
func with(t *testing.T, object, name string, value any) string {
	var members map[string]any
	must(t, json.Unmarshal([]byte(object), &members))
	members[name] = value
	changed, err := json.Marshal(members)
	must(t, err)
	return string(changed)
}

// actsBy returns the reason of each of a token's acts.
func (c *cell) actsBy(name string) (whys []string) {
	var rows []struct{ Act struct{ By, Why string } }
	must(c.t, json.Unmarshal([]byte(c.unidose("acts", c.deployment.Dir, "--json")), &rows))
	for _, row := range rows {
		if row.Act.By == name {
			whys = append(whys, row.Act.Why)
		}
	}
	return whys
}

func TestAnAdminsTokenCanForgeNoPartOfAMoveAndLeavesATrace(t *testing.T) {
	c := startCell(t)
	order := newOrder("o1", "ann", "d0003", 1)
	call := fmt.Sprintf("a:%d:h900:o1:billing:1", c.caller.place("a1", order).record().Position)
	evidence := fmt.Appendf(nil, `{"call":%q,"replies":[{"ref":"once"},{"ref":"twice"}]}`, call)
	insist(func() answer { return c.caller.send("a1", http.MethodPost, pathOf(order)+"/evidence", evidence) })
	c.grow()
	thief := c.byHand(c.issue(c.deployment.Dir, "stolen", "admin"), "h900")

	thief.step("a1", "offer", thief.moveTo("nowhere"), http.StatusBadRequest)
	page := thief.lastPage(1) // It has the incident, and no record.
	thief.step("b1", "copy", with(t, page, "after", "0"), http.StatusBadRequest)
	thief.step("b1", "copy", with(t, page, "forgottenMs", "9000000000000"), http.StatusBadRequest)
	thief.step("b1", "copy", with(t, page, "seal", nil), http.StatusBadRequest)
	thief.step("b1", "copy", page, http.StatusConflict) // It is true, and would leave a gap.
	thief.step("a1", "handOver", thief.moveTo("b"), http.StatusConflict)

	var standing struct {
		Tenant struct{ Home json.RawMessage }
	}
	must(t, json.Unmarshal([]byte(thief.ask("a1", http.MethodGet, "", "", http.StatusOK)), &standing))
	thief.step("b1", "learn", with(t, string(standing.Tenant.Home), "arrived", "7"), http.StatusBadRequest)
	thief.step("b1", "learn", string(standing.Tenant.Home), http.StatusNoContent)

	if got := c.actsBy("stolen"); !slices.Equal(got[:min(2, len(got))], []string{"offer: h900 from cell a to cell b", "freeze: h900 from cell a to cell b"}) {
		t.Errorf("its acts are %q", got)
	}
	if !slices.ContainsFunc(c.trail("--hospital", "h900", "--patient", "ann"), func(e trailEntry) bool { return e.By == "stolen" }) {
		t.Error("it was shown her incident, and is not in her trail")
	}
}

func TestAMoveWhoseMoverDiedAfterTheLastPageEndsByItself(t *testing.T) {
	c := startCell(t)
	c.caller.place("a1", newOrder("o1", "bob", "d0003", 1)) // A cell that has had none passes for one that was emptied.
	c.grow()
	token := c.issue(c.deployment.Dir, "mover", "admin")
	for hospital, owner := range map[string]string{"h900": "a", "h901": "b"} {
		mover := c.byHand(token, hospital)
		mover.step("b1", "copy", mover.lastPage(0), http.StatusNoContent)
		mover.step("b1", "undo", mover.moveTo("b"), http.StatusConflict) // That is for the source to say.
		if owner == "b" {
			mover.step("a1", "handOver", mover.moveTo("b"), http.StatusNoContent)
		} else {
			mover.step("a1", "undo", mover.moveTo("b"), http.StatusNoContent)
		}
		reader := c.byHand(c.caller.token, hospital).caller
		got := insist(func() answer {
			return reader.send("b1", http.MethodGet, "/v1/hospitals/"+hospital+"/patients/ann/doses", nil)
		})
		if !strings.Contains(string(got.body), fmt.Sprintf(`"cell":%q`, owner)) {
			t.Errorf("a read of %s that began in cell b got %v", hospital, got)
		}
	}
}

func TestAVouchIsAnActThoughItsReplicaCrashesAndItsTokenIsRevokedFirst(t *testing.T) {
	c := startCell(t)
	thief := c.as(c.issue(c.deployment.Dir, "stolen", "admin"))
	c.cutPower()
	c.restart("a1")
	if got := insist(func() answer { return thief.send("a1", http.MethodPost, "/v1/vouch", nil) }); got.status != http.StatusNoContent {
		t.Fatalf("the vouch got %v", got)
	}
	c.kill("a1")
	c.vouch(replicas[2:]...)
	c.restart(replicas[1:]...)
	c.awaitServing()
	c.revoke(c.laptop(), "stolen")
	c.restart("a1")
	eventually(t, func() error {
		if stolen, stopped := c.actsBy("stolen"), c.actsBy("replica:a3"); len(stolen) != 1 || !strings.Contains(fmt.Sprint(stopped), "vouched") {
			return fmt.Errorf("the acts are %q and %q", stolen, stopped)
		}
		return nil
	})
}
