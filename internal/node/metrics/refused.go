package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/node/trail"
)

// ForRefusals returns the counts of the tasks that the doors have refused.
func ForRefusals(a *app.Definition, counts func() map[trail.RefusedKind]uint64) prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for kind, count := range counts() {
			scrape{a, out}.counter("refusals_total", "Submissions and cancellations that a door refused, and that only their sender or a setting can mend.", count,
				a.Words.Tenant, kind.Tenant, "door", kind.Door, "reason", kind.Reason)
		}
	})
}
