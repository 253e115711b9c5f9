package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/setup/keys"
)

const expiryName, expiryHelp = "certificate_expiry_timestamp_seconds", "When the node's own certificate, its authority's, or that of doors.tls expires."

// ForKeys reports when a node's certificates expire. It gives the dates and not the
// time that is left, so that an alert does not depend on the node's own clock.
func ForKeys(a *app.Definition, identity *keys.Identity) prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		node, authority := identity.View().Expiries()
		scrape{a, out}.gauge(expiryName, expiryHelp, float64(node.Unix()), "of", "node")
		scrape{a, out}.gauge(expiryName, expiryHelp, float64(authority.Unix()), "of", "authority")
	})
}

// ForDoors is ForKeys for a node that serves clients, and so may show them the company's certificate.
func ForDoors(a *app.Definition, identity *keys.Identity, company *keys.Company) prometheus.Collector {
	own := ForKeys(a, identity)
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		own.Collect(out)
		if expires, inUse := company.Expiry(); inUse {
			scrape{a, out}.gauge(expiryName, expiryHelp, float64(expires.Unix()), "of", "doors")
		}
		scrape{a, out}.flag("certificate_refused", "Whether the files of doors.tls hold a pair that can't be used.", company.Refused())
	})
}
