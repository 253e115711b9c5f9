package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
)

func TestAnInstanceIsAddedAndRetiredUnderLoadWithNoRestart(t *testing.T) {
	var boston config.System
	c := startCell(t, func(d *config.Deployment) {
		billing, _ := d.System("billing") // Every deployment has one.
		host, port, _ := net.SplitHostPort(billing.Address)
		number, _ := strconv.Atoi(port)
		boston = *billing
		boston.Instance, boston.Retired, boston.Address = "boston", true, fmt.Sprint(host, ":", number+4)
		d.Systems = append(d.Systems, boston) // The stand-in listens for it from the start.
	})
	others := c.deployment.Systems[:4:4]
	apply := func(more ...config.System) error {
		c.deployment.Systems = append(others, more...)
		must(t, c.deployment.Save())
		_, err := c.command("systems", "--apply", "--why", "Boston bills for itself")
		return err
	}
	must(t, apply())

	p, serving := c.play(), boston
	serving.Retired, serving.Tenants = false, []string{"h001"} // That is the busiest.
	must(t, apply(serving))
	p.awaitAcknowledged()
	must(t, apply(boston))
	p.awaitAcknowledged()
	p.finish()
	c.auditAllAcknowledged()
	log, err := os.ReadFile(boston.ActionLog())
	must(t, err)
	if lines, own := strings.Count(string(log), "\n"), strings.Count(string(log), `"hospital":"h001"`); own == 0 || own != lines {
		t.Errorf("Boston had %d calls, %d of them its own", lines, own)
	}
	if apply() == nil {
		t.Error("an instance was removed while a restore would need its log")
	}
	if _, err := c.command("systems"); err == nil {
		t.Error("nothing says that the file and the cell differ")
	}

	others[0].Tenants = []string{"h001"}
	must(t, apply(boston))
	if got := c.caller.place("a1", newOrder("o1", "p1", "d0001", 1)); got.status != http.StatusUnprocessableEntity {
		t.Errorf("a hospital with no formulary got %v", got)
	}
	if acts, err := c.command("acts"); err != nil || strings.Count(string(acts), "Boston bills for itself") != 4 {
		t.Errorf("the changes are not recorded: %v\n%s", err, acts)
	}
}

func TestAMoveIsRefusedWhileTheCellsDisagreeOnTheHospitalsInstances(t *testing.T) {
	c := startCell(t)
	c.grow()
	act := `{"id": "1", "why": "only here", "assign": {"list": [{"system": "billing", "name": "other", "rest": true}]}}`
	if got := insist(func() answer { return c.caller.send("a1", http.MethodPost, "/v1/acts", []byte(act)) }); got.status != http.StatusNoContent {
		t.Fatalf("the act got %v", got)
	}
	if _, err := c.command("move", "h900", "b"); !strings.Contains(stderrOf(err), "the cells disagree on its instances") {
		t.Fatalf("the move ended with %v: %s", err, stderrOf(err))
	}
	_, err := c.command("systems", "--apply", "--why", "as the file has it")
	must(t, err)
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
}

func stderrOf(err error) string {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return string(exit.Stderr)
	}
	return ""
}
