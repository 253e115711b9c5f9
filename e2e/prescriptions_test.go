package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
)

const prescriptionRoute = "/v1/hospitals/{hospital}/prescriptions/{prescription}"

func now() string { return time.Now().UTC().Format(time.RFC3339Nano) }

func doseOf(id, patient string) history.Request {
	order := newOrder(id, patient, "d0004", 1)
	order.Prescription, order.By = "rx-"+patient, "Zoë N"
	return order
}

func termsFor(patient string, everyS, maxDoses int) *history.Change {
	at := time.Now().UTC()
	return &history.Change{
		Patient: patient, Drug: "d0004", Quantity: 1, EveryS: everyS, MaxDoses: maxDoses,
		Start: at.Add(-time.Hour).Format(time.RFC3339), End: at.Add(time.Hour).Format(time.RFC3339), AsOf: now(),
	}
}

func statusNow(status string) *history.Change {
	return &history.Change{Status: status, AsOf: now(), Why: "a test"}
}

// reviseOnce makes one attempt, which reads the patient's prescription if there is no change, and keeps it for the audit.
func (c *caller) reviseOnce(replica, patient string, change *history.Change, headers ...string) answer {
	line := history.Attempt{Op: "prescription", Request: history.Request{Hospital: "h900", Prescription: "rx-" + patient}, Change: change, StartUS: time.Now().UnixMicro()}
	method, body := http.MethodGet, []byte(nil)
	if change != nil {
		method = http.MethodPut
		body, _ = json.Marshal(change) // It holds only text and numbers.
	}
	got := c.send(replica, method, change.Path(line.Request), body, headers...)
	line.DueUS, line.EndUS, line.HTTP, line.Body = line.StartUS, time.Now().UnixMicro(), got.status, got.body
	c.cell.mu.Lock()
	defer c.cell.mu.Unlock()
	c.cell.attempts = append(c.cell.attempts, line)
	return got
}

func (c *caller) revise(replica, patient string, change *history.Change) answer {
	return insist(func() answer { return c.reviseOnce(replica, patient, change) })
}

func wantAnswer(t *testing.T, got answer, status int, parts ...string) {
	t.Helper()
	if got.status != status || slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(string(got.body), part) }) {
		t.Errorf("got %v, want %d with %q", got, status, parts)
	}
}

func TestAWardPrescribesHoldsAndStops(t *testing.T) {
	c := startCell(t)
	d, put, get := c.description(), "PUT "+prescriptionRoute, "GET "+prescriptionRoute
	place := func(id string, parts ...string) {
		t.Helper()
		wantAnswer(t, d.check("PUT "+orderRoute, 200, c.caller.place("a2", doseOf(id, "ann"))), 200, parts...)
	}
	d.check(get, 404, c.caller.revise("a1", "ann", nil))
	place("unknown", "not_prescribed")
	terms := termsFor("ann", 3600, 3)
	wantAnswer(t, d.check(put, 200, c.caller.revise("a1", "ann", terms)), 200, `"status":"active"`, `"doses":0`, `"every_s":3600`)
	first := doseOf("o1", "ann")
	wantAnswer(t, d.check("PUT "+orderRoute, 200, c.caller.place("a2", first)), 200, "dispensed", `"by":"Zoë N"`)
	place("o2", "too_soon")
	d.ask(outlookRoute, doseOf("o2", "ann"), "", 200)
	wantAnswer(t, c.caller.override("a3", doseOf("o2", "ann")), 200, "dispensed")
	rival := first
	rival.By = "another"
	wantAnswer(t, c.caller.place("a1", rival), 422)

	other, ahead := *terms, statusNow("held")
	other.MaxDoses, ahead.AsOf = 9, time.Now().Add(time.Hour).Format(time.RFC3339)
	d.check(put, 422, c.caller.revise("a1", "ann", &other))
	d.check(put, 422, c.caller.revise("a1", "ann", termsFor("bob", 1, 1)))
	d.check(put+"/status", 422, c.caller.revise("a1", "ann", ahead))
	_, _, usual := requestAbout(put, doseOf("", "cy"))
	for _, member := range []string{`"max_doses":0`, `"every_s":null`, `"every_s":1.5`, `"quantity":2`, `"status":"held"`} {
		field, _, _ := strings.Cut(member, ":")
		wantAnswer(t, d.ask(put, doseOf("", "cy"), "{"+member+","+string(usual[1:]), 400), 400, `"field":`+field)
	}
	d.ask(put, doseOf("", "cy"), "", 415, "Content-Type", "text/plain")

	c.caller.revise("a1", "ann", termsFor("ann", 0, 3))
	out, waiting := doseOf("out", "ann"), doseOf("waiting", "ann")
	c.leaveInDoubt(out)
	c.caller.put("a1", waiting, "Prefer", "wait=0")
	hold := statusNow("held")
	d.check(put+"/status", 202, c.caller.reviseOnce("a4", "ann", hold, "Prefer", "wait=0"))
	wantAnswer(t, d.check(get, 200, c.caller.revise("a4", "ann", nil)), 200, `"status":"held"`, `"unsettled":true`)
	wantAnswer(t, c.caller.place("a1", waiting), 424, "cancelled")
	place("held", "not_prescribed")
	must(t, c.Resume("standin-cabinet"))
	wantAnswer(t, c.caller.revise("a5", "ann", hold), 200, `"status":"held"`)
	c.caller.place("a1", out)
	c.caller.revise("a1", "ann", statusNow("active"))
	c.caller.place("a1", doseOf("last", "ann"))
	place("beyond", "course_complete")

	d.check(put+"/status", 200, c.caller.revise("a1", "bob", statusNow("stopped")))
	wantAnswer(t, c.caller.revise("a1", "bob", termsFor("bob", 0, 0)), 200, `"status":"stopped"`)
	if entries := c.trail("--hospital", "h900", "--patient", "ann"); !slices.ContainsFunc(entries, func(e trailEntry) bool {
		return e.What == "prescription held" && e.By != "" && e.Why == "a test"
	}) {
		t.Errorf("the trail has %+v", entries)
	}
	c.audit()
	c.mustRun("reconcile", "--system", "cabinet", "--log", c.cabinetLog())
	c.awaitIncidents()
}

func TestAPatientsTrailHasWhatNamedOnlyHerPrescription(t *testing.T) {
	c := startCell(t)
	c.caller.revise("a1", "ann", statusNow("held"))
	c.caller.revise("a1", "bob", statusNow("stopped"))
	terms := termsFor("ann", 0, 1)
	c.caller.revise("a1", "ann", terms)
	rival := *terms
	rival.MaxDoses++
	wantAnswer(t, c.caller.revise("a1", "ann", &rival), 422)
	wantAnswer(t, insist(func() answer {
		return c.as("unknown").send("a1", http.MethodGet, "/v1/hospitals/h900/prescriptions/rx-ann/status", nil)
	}), 401)
	want := []string{"changed prescription", "changed prescription held", "refused 401", "refused 422"}
	eventually(t, func() error {
		var got []string
		for _, e := range c.trail("--hospital", "h900", "--patient", "ann") {
			if e.Status != 0 {
				e.What = fmt.Sprint(e.Status)
			}
			if e.Action != "read" {
				got = append(got, e.Action+" "+e.What)
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			return fmt.Errorf("her trail has %q, want %q", got, want)
		}
		return nil
	})
}

func TestTheGoClientSaysThatAStopIsUnsettled(t *testing.T) {
	c := startCell(t)
	ward, err := load.Connect(c.deployment, 1)
	must(t, err)
	defer ward.Close()
	_, err = ward.Prescribe(t.Context(), "h900", "rx-ann", client.Terms{Patient: "ann", Drug: "d0004", Quantity: 1, Start: time.Now().Add(-time.Hour), End: time.Now().Add(time.Hour), AsOf: time.Now()})
	must(t, err)
	record, err := ward.Place(t.Context(), client.Order{Hospital: "h900", OrderID: "o1", Patient: "ann", Cabinet: "c1", Drug: "d0004", Quantity: 1, OrderedAt: time.Now(), Prescription: "rx-ann", By: "zoe"})
	if p, readErr := ward.Prescription(t.Context(), "h900", "rx-ann"); cmp.Or(err, readErr) != nil || record.By != "zoe" || p.Doses != 1 || p.Patient != "ann" {
		t.Fatalf("got %+v (%v) and %+v (%v)", record, err, p, readErr)
	}
	c.leaveInDoubt(doseOf("out", "ann"))
	brief, end := context.WithTimeout(t.Context(), 3*time.Second)
	defer end()
	if _, err := ward.SetStatus(brief, "h900", "rx-ann", client.Stopped, time.Now(), "a rash"); !errors.Is(err, client.ErrUnsettled) {
		t.Errorf("the stop gave %v", err)
	}
	must(t, c.Resume("standin-cabinet"))
	if p, err := ward.SetStatus(t.Context(), "h900", "rx-ann", client.Active, time.Now(), "too late"); err != nil || p.Status != client.Stopped || p.Why != "a rash" {
		t.Errorf("got %+v (%v)", p, err)
	}
}

func TestDosesThatRaceHoldsAndChangesThroughACrashKeepToTheirPrescriptions(t *testing.T) {
	c := startCell(t)
	ranked := c.byRank()
	var clients sync.WaitGroup
	for p := range 12 {
		patient := fmt.Sprint("p", p)
		c.caller.revise(ranked[1], patient, termsFor(patient, p%2, 6))
		for i := range 25 {
			clients.Go(func() {
				time.Sleep(time.Duration(i*120+p*7) * time.Millisecond)
				replica := ranked[1+i%4]
				clients.Go(func() { c.caller.place(replica, doseOf(fmt.Sprint(patient, "-", i), patient)) })
				if change, due := map[int]*history.Change{
					3 + p: statusNow("held"), 6 + p: statusNow("active"), 8 + p: termsFor(patient, 0, 9), 10 + p: nil, 12 + p: statusNow("stopped"),
				}[i]; due {
					c.caller.revise(replica, patient, change)
				}
			})
		}
	}
	time.Sleep(time.Second)
	c.kill(ranked[0])
	clients.Wait()
	if counts := c.audit(); counts.Dispensed == 0 || counts.Rejected == 0 {
		t.Errorf("the orders are %+v", counts)
	}
}

func TestTheHistoryOfALoadWithPrescriptionsPassesTheAudit(t *testing.T) {
	c := startCell(t)
	file := filepath.Join(t.TempDir(), "history.jsonl")
	c.mustRun("load", "--rate", "50", "--duration", "1s", "--prescribed", "0.6", "--history", file)
	c.mustRun("audit", "--history", file)
	attempts, err := history.Read[history.Attempt](file)
	if err != nil || !slices.ContainsFunc(attempts, func(a history.Attempt) bool { return a.Change != nil }) {
		t.Errorf("the history has no change of a prescription (%v)", err)
	}
}

func TestTheAuditJudgesTheEventsThatALoadHasFollowed(t *testing.T) {
	c := startCell(t)
	files := []string{filepath.Join(t.TempDir(), "first.jsonl"), filepath.Join(t.TempDir(), "second.jsonl")}
	for _, file := range files {
		c.mustRun("load", "--rate", "50", "--duration", "1s", "--hospitals", "2", "--prescribed", "0.6", "--follow", "2", "--history", file)
	}
	c.mustRun("audit", "--history", files[0], "--history", files[1])

	text, err := os.ReadFile(files[1])
	if err == nil { // Its followers now lack the event of every release.
		err = os.WriteFile(files[1], bytes.ReplaceAll(text, []byte(`"kind":"released"`), []byte(`"kind":"other"`)), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	if out, err := c.outputOf("audit", "--history", files[0], "--history", files[1]); err == nil || !strings.Contains(out, "event_skipped") {
		t.Errorf("the audit says %s (%v)", out, err)
	}
}

func TestPrescriptionsAreHeldAfterARestoreAndMoveWithTheirCounts(t *testing.T) {
	c := startCell(t)
	place, sent := "file://"+t.TempDir(), map[string]*history.Change{"ann": termsFor("ann", 0, 3), "bob": termsFor("bob", 3600, 0), "cy": termsFor("cy", 0, 0)}
	c.caller.revise("a1", "ann", sent["ann"])
	c.caller.revise("a1", "cy", sent["cy"])
	c.caller.place("a1", doseOf("kept", "ann"))
	c.mustRun("backup", "--to", place)
	lost := doseOf("lost", "ann")
	c.caller.place("a1", lost)
	c.caller.revise("a1", "bob", sent["bob"])
	c.caller.place("a1", doseOf("bobs", "bob"))
	c.caller.revise("a1", "cy", statusNow("stopped"))
	c.kill(c.named(true)...)
	c.restart(c.named(true)...)
	c.loseSiteAndRestore(place)
	if output, err := c.unfence("--tokens-checked"); err != nil {
		t.Fatal(output)
	}
	wantAnswer(t, c.caller.place("a1", lost), 200, "dispensed", `"prescription":"rx-ann"`)
	for patient, doses := range map[string]string{"ann": "2", "bob": "1", "cy": "0"} {
		wantAnswer(t, c.caller.revise("a2", patient, sent[patient]), 200, `"status":"held"`, "held_since_restore", `"doses":`+doses)
		wantAnswer(t, c.caller.place("a2", doseOf("after-"+patient, patient)), 200, "not_prescribed")
	}
	wantAnswer(t, c.caller.revise("a1", "ann", statusNow("active")), 200, `"status":"active"`)

	c.grow()
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	there := c.byHand(c.caller.token, "h900").caller
	wantAnswer(t, there.revise("b1", "cy", nil), 200, `"status":"held"`)
	wantAnswer(t, there.revise("b1", "bob", termsFor("bob", 3600, 0)), 200, `"status":"active"`)
	wantAnswer(t, there.place("b2", doseOf("soon", "bob")), 200, "too_soon")
	wantAnswer(t, there.place("b2", doseOf("third", "ann")), 200, "dispensed")
	wantAnswer(t, there.place("b2", doseOf("fourth", "ann")), 200, "course_complete")
	c.wantEachPerformedOnce()
}
