package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/app"
)

// ForMending tells of damage that would otherwise show only in a replica's log.
func ForMending(a *app.Definition, mended bool, keepsDamaged func() bool) prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		scrape{a, out}.flag("replica_disk_mended", "Whether the replica mended a damaged file as it last started.", mended)
		scrape{a, out}.flag("replica_damaged_disk_kept", "Whether a disk that was set aside is still in the data folder.", keepsDamaged())
	})
}
