package metrics

import "github.com/prometheus/client_golang/prometheus"

// ForAuthentication returns the counts of failed authentication, given them by door.
func ForAuthentication(failures func() map[string]uint64) prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for door, count := range failures() {
			scrape(out).counter("unidose_failed_authentications_total", "Requests whose token was missing, unknown, revoked or expired.", count, "door", door)
		}
	})
}
