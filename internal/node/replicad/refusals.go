package replicad

import (
	"log/slog"
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

// refusalLogInterval keeps a stranger from filling the log. Every refusal is counted.
const refusalLogInterval = time.Second

func (n *Node) logRefusals(refused []engine.RefusedReport) {
	if len(refused) == 0 || time.Since(n.refusalLoggedAt) < refusalLogInterval {
		return
	}
	n.refusalLoggedAt = time.Now()
	first := refused[0]
	slog.Error("refused a report that a shim had no right to make; its key may have been stolen",
		"shim", first.Shim, "report", first.Kind, "position", first.Position, "refused_so_far", n.core.RefusedReports())
}
