package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/node/health"
)

// Shim is a reading of a shim.
type Shim struct {
	shim.Status
	// Forwarded counts calls and requests to settle.
	Forwarded uint64
	// BadReplies counts all that came from the system and was no use as a reply.
	BadReplies uint64
	// Dissents has an entry for every replica, by name.
	Dissents map[string]uint64
}

// ForShim returns the handler of a shim's Paths. It is ready while it could
// forward every cell's calls, so a standby is ready too.
func ForShim(a *app.Definition, system, name string, watch *health.Watch[Shim], more ...prometheus.Collector) http.Handler {
	unready := func(http.Header) string { return shimUnready(watch) }
	return monitor[Shim]{a, watch, collectShim, unready}.handler(prometheus.Labels{"system": system, "node": name}, more...)
}

func shimUnready(watch *health.Watch[Shim]) string {
	reading, err := watch.Read()
	if err != nil {
		return err.Error()
	}
	if reading.Connected == 0 {
		return "not connected to the outside system"
	}
	for _, cell := range reading.Cells {
		if !cell.HearsQuorum {
			return "hears fewer than three replicas of cell " + cell.Name
		}
	}
	return ""
}

func collectShim(s scrape, reading *Shim) {
	s.flag("shim_connected", "Whether the shim has a connection to every instance that it should call.", reading.Connected >= reading.Instances)
	s.gauge("shim_instances", "Instances of its system that the shim should call.", float64(reading.Instances))
	s.gauge("shim_connected_instances", "Instances to which the shim has a connection.", float64(reading.Connected))
	s.gauge("shim_unanswered_calls", "Calls whose replies the shim would still take.", float64(reading.Unanswered))
	s.counter("shim_forwarded_total", "Calls, and requests to settle them, sent to the outside system.", reading.Forwarded)
	s.counter("shim_bad_replies_total", "Replies that were too long or malformed, and errors in place of replies.", reading.BadReplies)
	for _, cell := range reading.Cells {
		s.flag("shim_hears_quorum", "Whether the shim hears three of the cell's replicas.", cell.HearsQuorum, "cell", cell.Name)
		s.flag("shim_holds_epoch", "Whether the cell's open epoch is this shim's.", cell.Holds, "cell", cell.Name)
	}
	for replica, dissents := range reading.Dissents {
		s.counter("shim_dissents_total", "Epochs in which the replica voted for other bytes than a quorum did.", dissents, "replica", replica)
	}
}
