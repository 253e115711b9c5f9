package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

func TestADeadCellKeepsNoCommandFromTheCellsAfterIt(t *testing.T) {
	c := startCell(t)
	c.grow()
	c.kill(replicas...)
	wantOfB := func(phrase, command string, flags ...string) {
		t.Helper()
		eventually(t, func() error {
			output, err := c.outputOf(command, append(flags, "--patience", "2s")...)
			if err == nil || !strings.Contains(output, phrase) || strings.Contains(output, "cell b:") {
				return fmt.Errorf("%s gave %q (%v)", command, output, err)
			}
			return nil
		})
	}
	wantOfB("cell b ", "settings") // It must be founded before the file changes, or there is nothing to apply.
	grown, err := config.Load(c.deployment.App, c.deployment.Dir)
	must(t, err)
	grown.Tasks.MaxInFlight++
	must(t, grown.Save())
	wantOfB("cell b ", "settings", "--apply", "--why", "more room")
	wantOfB("cell b has taken the time, which it had already", "confirm-time", "--time", time.Now().Format(time.RFC3339), "--why", "checked")
	wantOfB("more room", "acts")
}
