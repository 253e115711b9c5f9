package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/node/stall"
)

// ForStalls returns the time that a node has spent in each kind of stall, and of work.
func ForStalls(a *app.Definition, stalls *stall.Log) prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		totals := stalls.Totals()
		for _, kind := range stall.Kinds() {
			scrape{a, out}.add(prometheus.CounterValue, "stall_seconds_total", "Time spent in delays of 25 ms or more, by their cause.",
				totals[kind].Seconds(), []string{"kind", kind})
		}
		stalls.EachWork(func(kind string, count uint64, took time.Duration) {
			label := []string{"kind", kind}
			scrape{a, out}.add(prometheus.CounterValue, "work_total", "Turns of the loop, jobs of the engine and writes of the log.", float64(count), label)
			scrape{a, out}.add(prometheus.CounterValue, "work_seconds_total", "Time spent in those. Each kind has one thread.", took.Seconds(), label)
		})
	})
}
