package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestSettingsChangeOnlyByARecordedCommand(t *testing.T) {
	c := startCell(t)
	hourOld := newOrder("o1", "p1", "d0001", 1)
	hourOld.OrderedAt = time.Now().Add(-time.Hour).UTC().Format(time.RFC3339)

	// The file is edited, and every replica restarts with it. One of them then leads.
	c.deployment.Tasks.Window.Duration = time.Minute
	must(t, c.deployment.Save())
	c.kill(replicas...)
	c.restart(replicas...)
	c.awaitServing()
	if got := c.caller.place("a1", hourOld); got.status != http.StatusOK {
		t.Fatalf("the cell goes by the edited file: %v", got)
	}
	if _, err := c.command("settings"); err == nil || !strings.Contains(c.log("a1"), "`unidose settings`") {
		t.Error("nothing says that the file and the cell differ")
	}

	_, err := c.command("settings", "--apply", "--why", "a shorter window")
	must(t, err)
	hourOld.OrderID = "o2"
	if got := c.caller.place("a1", hourOld); got.status != http.StatusUnprocessableEntity {
		t.Errorf("the cell goes by its old settings: %v", got)
	}
	acts, err := c.command("acts")
	if must(t, err); !strings.Contains(string(acts), "change_settings") || !strings.Contains(string(acts), "a shorter window") {
		t.Errorf("the change is not recorded:\n%s", acts)
	}
}
