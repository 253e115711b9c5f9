package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/app"
)

// ForAuthentication returns the counts of failed authentication, given them by door.
func ForAuthentication(a *app.Definition, failures func() map[string]uint64) prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for door, count := range failures() {
			scrape{a, out}.counter("failed_authentications_total", "Requests whose token was missing, unknown, revoked or expired.", count, "door", door)
		}
	})
}
