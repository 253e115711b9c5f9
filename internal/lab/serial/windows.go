package serial

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/docket"
)

// windowsOf returns each window by which the task may read a history. A doubt about the time blurs the edge of every one.
func (c *checker) windowsOf(t *task, plan *engine.Plan) []time.Duration {
	windows := []time.Duration{c.Window}
	if c.Shortens == nil {
		return windows
	}
	for _, claim := range plan.Claims {
		if docket.IsTable(claim.State) && slices.Contains(c.App.Dockets, claim.State[len(docket.Mark):]) {
			terms, _ := c.termsFor(t, claim) // If they are not known, the task is not judged.
			windows = append(windows, c.Window-c.Shortens(terms))
		}
	}
	return windows
}
