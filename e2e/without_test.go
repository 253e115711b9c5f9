package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
)

// The cabinet of h001, which is the busiest hospital, is down from the loss until the cell has long served again.
func TestARestoreThatLacksOneLogServesEveryOtherHospital(t *testing.T) {
	c := startCell(t, ownCabinets)
	dir, place, missing := c.deployment.Dir, "file://"+t.TempDir(), &c.deployment.Systems[4]
	of := func(hospital, id, drug string, quantity int) history.Request {
		order := newOrder(id, "ann", drug, quantity)
		order.Hospital = hospital
		return order
	}
	// The backup has these as pending, and they are dispensed in the lost time. The audit would object to a rebuilt order's date.
	c.play().finish()
	lost, answers := []history.Request{of("h001", "lost", "d0005", 4), of("h002", "lost", "d0003", 1), of("h001", "free", "d0007", 1)}, []answer{}
	must(t, c.Pause("standin-formulary"))
	for _, order := range lost {
		eventually(t, func() error {
			if got := c.caller.put("a1", order, "Prefer", "wait=0"); got.status != http.StatusAccepted {
				return fmt.Errorf("it got %v", got)
			}
			return nil
		})
	}
	c.says(dir, true, "backup 0000000001", "backup", "--to", place)
	must(t, c.Resume("standin-formulary"))
	for _, order := range lost {
		answers = append(answers, c.caller.place("a1", order))
		wantAnswer(t, answers[len(answers)-1], http.StatusOK, "dispensed")
	}

	c.kill(c.named(false)...)
	c.kill(c.named(true)...)
	for _, node := range c.Nodes() {
		if slices.Contains(c.named(false), node.Name) {
			must(t, os.RemoveAll(node.Data))
		}
	}
	c.says(dir, true, "you attest", "restore", "--from", place)
	c.restart(without(c.named(true), missing.Standin.Name)...)
	c.restart(c.named(false)...)
	c.awaitStatus("is fenced")
	flags := []string{"a", "--why", "restored", lostLongAgo, "--despite=lost-at"}
	for _, system := range c.deployment.Systems {
		if system.Label() != missing.Label() {
			flags = append(flags, "--log", system.Label()+"="+system.ActionLog())
		}
	}
	c.says(dir, false, "see --without", "unfence", flags...)
	c.says(dir, true, "h001 get 503", "unfence", append(flags, "--without", missing.Label())...)
	c.awaitServing()
	c.awaitStatus("is given the action log of cabinet/first")

	others := c.playTraffic(load.Traffic{Rate: rate, Skew: 1, Hospitals: 10, FirstHospital: 2})
	others.awaitAcknowledged()
	c.kill(replicas...) // The wait is on the disks.
	c.restart(replicas...)
	c.awaitServing()
	wantAnswer(t, c.caller.put("a2", lost[0]), http.StatusServiceUnavailable, "action log")
	wantAnswer(t, c.caller.cancelOnce("a3", lost[0]), http.StatusServiceUnavailable, "action log")
	for _, path := range []string{"orders/lost", "orders", "patients/ann/doses", "events", "prescriptions/p1"} {
		wantAnswer(t, c.caller.send("a4", http.MethodGet, "/v1/hospitals/h001/"+path, nil), http.StatusServiceUnavailable, "action log")
	}
	if got := c.caller.send("a1", http.MethodGet, "/metrics", nil); !regexp.MustCompile(`(?m)^unidose_cell_lacks_logs\S* 1$`).Match(got.body) {
		t.Error("no metric says that a log is missing")
	}

	c.restart(missing.Standin.Name)
	all := c.play()
	eventually(t, func() error { // Its shim has yet to mark its log.
		_, err := c.command("unfence", "a", "--why", "it is back", "--log", missing.Label()+"="+missing.ActionLog())
		return err
	})
	for i, order := range lost {
		if got := c.caller.place("a5", order); !bytes.Equal(positionOf(got), positionOf(answers[i])) {
			t.Errorf("it was %v, and is %v", answers[i], got)
		}
	}
	wantAnswer(t, c.caller.place("a1", of("h001", "more", "d0005", 1)), http.StatusOK, "dose_limit")
	all.awaitAcknowledged()
	others.finish()
	all.finish()
	c.mustRun("status")
	c.auditAllAcknowledged()
}

func positionOf(got answer) []byte { return regexp.MustCompile(`"position":\d+`).Find(got.body) }
