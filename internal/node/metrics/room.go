package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/sys/room"
)

// ForRoom tells how much is left of a replica's disk.
func ForRoom(a *app.Definition, read func() room.Reading) prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		s, reading := scrape{a, out}, read()
		s.gauge("replica_disk_free_bytes", "What is left of the replica's disk.", float64(reading.FreeBytes))
		s.flag("replica_disk_low", "Whether the replica's disk is full, or soon will be.", reading.State != room.Ample)
		s.flag("replica_disk_full", "Whether the replica's disk has no room to spare.", reading.State == room.Full)
	})
}
