// Package metrics serves /metrics, /healthz and /readyz for a replica or a shim.
//
// They take no token, so a label may only ever hold a name from the configuration
// or a word from this package: never anything that a client sent.
package metrics

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/health"
)

// Paths lists what the handlers of this package serve.
func Paths() []string { return []string{"/metrics", "/healthz", "/readyz"} }

const (
	maxScrapes = 8
	// With a timeout, a scrape is written to a buffer. So a client that never reads its
	// answer does not keep one of the maxScrapes places.
	scrapeTimeout = 10 * time.Second
)

// A scrape turns a reading into metrics as they are asked for.
type scrape struct {
	app *app.Definition
	out chan<- prometheus.Metric
}

// fullName begins a metric's name with the application's, and puts its words in.
func fullName(a *app.Definition, name string) string {
	return strings.ReplaceAll(a.Say("{name}_"+name), "-", "_")
}

// gauge takes labels as pairs of name and value.
func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s.add(prometheus.GaugeValue, name, help, value, labels)
}

func (s scrape) counter(name, help string, value uint64, labels ...string) {
	s.add(prometheus.CounterValue, name, help, float64(value), labels)
}

func (s scrape) flag(name, help string, set bool, labels ...string) {
	value := 0.0
	if set {
		value = 1
	}
	s.gauge(name, help, value, labels...)
}

func (s scrape) add(kind prometheus.ValueType, name, help string, value float64, pairs []string) {
	labels := prometheus.Labels{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc(fullName(s.app, name), s.app.Say(help), nil, labels), kind, value)
}

// A monitor is the three routes over the readings of one core.
type monitor[T any] struct {
	app     *app.Definition
	watch   *health.Watch[T]
	collect func(scrape, *T)
	// unready says why the node should be sent no work, or returns "". It may add to the answer's header.
	unready func(http.Header) string
}

// Describe sends nothing: which series there are is known only from a reading.
func (m monitor[T]) Describe(chan<- *prometheus.Desc) {}

func (m monitor[T]) Collect(out chan<- prometheus.Metric) {
	reading, err := m.watch.Read()
	s := scrape{m.app, out}
	s.flag("responsive", "Whether the node's core answered this scrape.", err == nil, "format", strconv.Itoa(wire.Version))
	s.buildVersions()
	const evictionsHelp = "Connections that were closed because a port was full, by whether they had shown a token."
	strangers, members := gate.Evictions()
	s.counter("evicted_connections_total", evictionsHelp, strangers, "of", "stranger")
	s.counter("evicted_connections_total", evictionsHelp, members, "of", "token")
	if err == nil {
		m.collect(s, reading)
	}
}

func (m monitor[T]) handler(labels prometheus.Labels, more ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	prometheus.WrapRegistererWith(labels, registry).MustRegister(append(more, m)...)

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes, Timeout: scrapeTimeout}))
	mux.Handle("GET /healthz", check(func(http.Header) string {
		if _, err := m.watch.Read(); err != nil {
			return err.Error()
		}
		return ""
	}))
	mux.Handle("GET /readyz", check(m.unready))
	return mux
}

func check(fault func(http.Header) string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		if why := fault(w.Header()); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	}
}
