package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/node/health"
)

// ForSpare returns the handler of a spare's Paths. It is never ready, so a balancer may list it before it holds a name.
func ForSpare(a *app.Definition, cell, name, zone string, watch *health.Watch[health.Spares], more ...prometheus.Collector) http.Handler {
	collect := func(s scrape, v *health.Spares) {
		s.flag("spare_keeps_disk", "Whether the spare still has the disk of a name that it has lost.", v.Keeps != "")
	}
	m := monitor[health.Spares]{a, watch, collect, func(http.Header) string { return "a spare, which holds no replica's name" }}
	return m.handler(prometheus.Labels{"cell": cell, "node": name, "zone": zone}, more...)
}
