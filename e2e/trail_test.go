package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

// A trailEntry has the names that the pharmacy's clients see.
type trailEntry struct {
	trail.Entry
	Hospital string `json:"hospital"`
	Patient  string `json:"patient"`
	OrderID  string `json:"order_id"`
}

func (c *cell) trail(flags ...string) (entries []trailEntry) {
	c.t.Helper()
	output, err := c.command("trail", append(flags, "--json")...)
	must(c.t, err)
	must(c.t, json.Unmarshal([]byte(output), &entries))
	return entries
}

func TestAPatientsTrailHasWhatNamedAnOrderInACellThatNeverHadIt(t *testing.T) {
	c := startCell(t)
	anns, bobs := newOrder("o1", "ann", "d0004", 1), newOrder("o2", "bob", "d0004", 1)
	for _, path := range []string{pathOf(anns), pathOf(bobs)} {
		insist(func() answer {
			return c.caller.send("a1", http.MethodPut, path+"/cancellation", []byte(`{"why":"discontinued"}`))
		})
		insist(func() answer { return c.as("guess").send("a1", http.MethodGet, path, nil) })
	}
	c.grow()
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	for id, patient := range map[string]string{"o1": "ann", "o2": "bob"} {
		// The command fails, as its order does.
		output, err := c.command("order", "--hospital", "h900", "--order-id", id, "--patient", patient, "--cabinet", "c1", "--drug", "d0004", "--quantity", "1")
		if !strings.Contains(output, `"cancelled"`) {
			t.Fatalf("got %s, %v", output, err)
		}
	}

	eventually(t, func() error {
		var lines []string
		for _, e := range c.trail("--hospital", "h900", "--patient", "ann") {
			if e.OrderID != "" {
				lines = append(lines, e.Cell+" "+e.Action+" "+e.Patient+" "+e.OrderID)
			}
		}
		if slices.Sort(lines); !slices.Equal(lines, []string{"a changed ann o1", "a refused ann o1", "b placed ann o1"}) {
			return fmt.Errorf("the trail has %q", lines)
		}
		return nil
	})
}

func TestTheTrailSaysWhoDidWhatAtEveryDoorAndAfterAMove(t *testing.T) {
	tokens := map[string]string{"": "guess"}
	c := startCell(t, func(d *config.Deployment) {
		for name, role := range map[string]access.Role{
			"ehr": access.Submitting, "app": access.Submitting, "cpoe": access.Submitting, "nurse": access.Reading, "asha": access.Resolving,
		} {
			var err error
			tokens[name], err = access.Issue(d.App, d.Dir, name, []string{"h900"}, []access.Role{role})
			must(t, err)
		}
	})
	order, held := newOrder("o1", "ann", "d0004", 1), newOrder("held", "ann", "d0003", 1)
	ask := func(by, route string, status int) answer {
		t.Helper()
		method, path, body := requestAbout(route, order)
		got := insist(func() answer { return c.as(tokens[by]).send("a2", method, path, body) })
		if got.status != status {
			t.Fatalf("%s by %q: want %d, got %v", route, by, status, got)
		}
		return got
	}
	const doses = "GET /v1/hospitals/{hospital}/patients/{patient}/doses"

	ask("ehr", "PUT "+orderRoute, 200)
	ask("app", "PUT "+orderRoute, 200)
	byFHIR := medicationRequestOf(newOrder("o2", "ann", "d0004", 1))
	insist(func() answer {
		return c.as(tokens["app"]).send("a3", http.MethodPost, "/fhir/h900/MedicationRequest", byFHIR)
	})
	c.dialHL7("a4").want("MSA|AA", tokens["cpoe"], newOrder("o3", "ann", "d0004", 1))
	c.caller.place("a1", newOrder("other", "bob", "d0004", 1))

	for _, route := range []string{
		"GET " + orderRoute, doses, "GET /v1/export", "GET /console/data/orders/{hospital}/{order_id}",
		"GET /fhir/{hospital}/MedicationRequest", "GET /fhir/{hospital}/MedicationDispense?patient={patient}",
	} {
		ask("nurse", route, 200)
	}
	ask("", doses, 401)
	ask("", "GET /fhir/{hospital}/MedicationDispense?patient={patient}", 401)
	ask("ehr", "GET "+orderRoute, 403)
	ask("nurse", "GET /v1/trail", 403)
	c.dialHL7("a2").want("unauthorized", "guess", newOrder("o4", "ann", "d0004", 1))
	c.dialHL7("a2").want("forbidden", tokens["nurse"], newOrder("o5", "ann", "d0004", 1))

	c.leaveInDoubt(held)
	var doubts []struct{ Call string }
	must(t, json.Unmarshal(ask("asha", "GET /v1/doubts", 200).body, &doubts))
	c.kill("standin-cabinet") // Killed while paused, it never performs the call.
	void := fmt.Appendf(nil, `{"call":%q,"void":true,"why":"the drawer is full"}`, doubts[0].Call)
	insist(func() answer {
		return c.as(tokens["asha"]).send("a1", http.MethodPost, pathOf(held)+"/resolutions", void)
	})
	c.restart("standin-cabinet")
	c.caller.place("a1", held)

	c.grow()
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	ask("nurse", doses, 200)

	var lines []string
	for _, e := range c.trail("--hospital", "h900", "--patient", "ann") {
		if e.Hospital != "h900" || e.Patient != "ann" || e.OrderID == "other" || time.Since(e.At).Abs() > time.Hour {
			t.Errorf("got the entry %+v", e)
		}
		if e.Status != 0 {
			e.What = fmt.Sprint(e.Status)
		}
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(e.Cell, e.By, e.Action, e.What, e.OrderID, e.Door)), " "))
	}
	for _, want := range []string{
		"a ehr placed order o1 json", "a app placed order o2 fhir", "a cpoe placed order o3 hl7", "a app read resend o1 json",
		"a nurse read order o1 json", "a nurse read doses json", "a nurse read export o3 json", "a nurse read order o1 console",
		"a nurse read order o1 fhir", "a nurse read doses fhir", "a asha read doubt held json", "a asha changed resolution held",
		"a refused 401 json", "a refused 401 fhir", "a refused 401 o4 hl7",
		"a ehr refused 403 o1 json", "a nurse refused 403 json", "a nurse refused 403 o5 hl7",
		"a operator read move o1 json", "b nurse read doses json", "b operator read trail json",
	} {
		if !slices.Contains(lines, want) {
			t.Errorf("the trail lacks %q", want)
		}
	}
	if all := strings.Join(lines, "\n"); strings.Count(all, "placed") != 4 || t.Failed() {
		t.Errorf("want each of four orders placed once, in:\n%s", all)
	}

	metrics := string(c.caller.send("a2", http.MethodGet, "/metrics", nil).body)
	for door, count := range map[string]int{"json": 1, "fhir": 1, "hl7": 1, "console": 0} {
		if want := fmt.Sprintf(`unidose_failed_authentications_total{cell="a",door=%q,node="a2",zone=%q} %d`, door, c.member("a2").Zone, count); !strings.Contains(metrics, want+"\n") {
			t.Errorf("the metrics lack %s", want)
		}
	}
}

func TestLosingTwoReplicasLosesNoReadThatWasAnswered(t *testing.T) {
	c := startCell(t)
	traffic, victims := c.play(), c.byRank()[:2]
	answeredAt := map[string]time.Time{}
	for i, began := 0, time.Now(); time.Since(began) < 3*time.Second; i++ {
		patient := fmt.Sprint("p", i)
		if got := c.caller.send(victims[i%2], http.MethodGet, "/v1/hospitals/h900/patients/"+patient+"/doses", nil); got.status == http.StatusOK {
			answeredAt[patient] = time.Now()
		}
	}
	lostAt := time.Now()
	c.kill(victims...)
	for _, name := range victims {
		must(t, os.RemoveAll(c.member(name).Data))
	}

	seen := map[string]int{}
	for _, entry := range c.trail("--hospital", "h900") {
		seen[entry.Patient]++
	}
	for patient, at := range answeredAt {
		if seen[patient] != 1 {
			t.Errorf("a read that was answered %v before the loss is in the trail %d times", lostAt.Sub(at), seen[patient])
		}
	}
	if len(answeredAt) == 0 {
		t.Error("no read was answered")
	}
	traffic.finish()
	c.auditAllAcknowledged()
}
