package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/setup/keys"
)

// ForKeys reports when a node's certificates expire. It gives the dates and not the
// time that is left, so that an alert does not depend on the node's own clock.
func ForKeys(a *app.Definition, identity *keys.Identity) prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		const name, help = "certificate_expiry_timestamp_seconds", "When the node's own certificate, or its authority's, expires."
		node, authority := identity.View().Expiries()
		scrape{a, out}.gauge(name, help, float64(node.Unix()), "of", "node")
		scrape{a, out}.gauge(name, help, float64(authority.Unix()), "of", "authority")
	})
}
