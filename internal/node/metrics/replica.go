package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/health"
)

// ForReplica returns the handler of a replica's Paths. It is ready while it would take an order.
func ForReplica(cell, name, zone string, watch *health.Watch[health.Report], answers *Answers, more ...prometheus.Collector) http.Handler {
	m := monitor[health.Report]{watch, collectReplica, replicaUnready}
	return m.handler(prometheus.Labels{"cell": cell, "node": name, "zone": zone}, append(more, answers.counts, answers.waits)...)
}

func replicaUnready(v *health.Report) string {
	switch {
	case v.Serving:
		return ""
	case v.Halt != "":
		return "the cell is halted: " + v.Halt
	case v.DiskLoss != "":
		return "disk " + v.DiskLoss + ": waiting for three trusted peers, or all four, to catch it up; nobody can vouch for it"
	case !v.Trusted:
		return "suspect: waiting for three trusted peers, or all four, to catch it up"
	case v.Crawling:
		return "its disk is far slower than its peers'"
	case v.Role == replica.Recovering:
		return "catching up with its peers"
	}
	return "out of touch with a majority of its cell"
}

func collectReplica(s scrape, v *health.Report) {
	s.flag("unidose_replica_serving", "Whether the replica would take an order now.", v.Serving)
	s.flag("unidose_cell_halted", "Whether the cell serves nobody until its operator acts, and why.", v.Halt != "", "reason", v.Halt)
	s.flag("unidose_cell_fenced", "Whether a witness remembers something that the cell has forgotten.", v.Fence != nil)
	s.flag("unidose_replica_trusted", "Whether the replica's disk is known to be current.", v.Trusted)
	for _, how := range []string{replica.SetAside, replica.Blank, replica.RolledBack} {
		s.flag("unidose_replica_disk_lost", "Whether the replica has lost its disk in that way, and not caught up since.", v.DiskLoss == how, "how", how)
	}
	s.flag("unidose_replica_leading", "Whether the replica claims to lead its cell.", v.Role == replica.Leader)
	s.gauge("unidose_replica_term", "The Raft term. It rises with each election.", float64(v.Term))
	s.gauge("unidose_replica_applied_index", "The last log entry that the replica has applied.", float64(v.Applied))
	for _, peer := range v.Replicas {
		s.gauge("unidose_clock_offset_seconds", "How far that replica's wall clock is ahead of the cell's time.", float64(peer.ClockOffsetMS)/1000, "replica", peer.Name)
		s.flag("unidose_clock_wrong", "Whether that replica's wall clock is over 10 seconds from the cell's time.", peer.ClockWrong, "replica", peer.Name)
		if peer.Name != v.Name {
			s.flag("unidose_replica_hears_peer", "Whether the replica has heard from that peer lately.", peer.Role != health.Silent, "peer", peer.Name)
		}
	}
	s.gauge("unidose_last_position", "The position of the cell's newest order. Its slope is the cell's rate.", float64(v.Position))
	s.gauge("unidose_orders_in_flight", "The cell's unfinished orders.", float64(v.InFlight))
	s.gauge("unidose_orders_in_flight_limit", "The unfinished orders at which the cell answers 429.", float64(v.MaxInFlight))
	s.gauge("unidose_orders_in_doubt", "The cell's orders that have a call in doubt.", float64(v.InDoubt))
	s.gauge("unidose_incidents_open", "The cell's incidents that no person has closed.", float64(v.Incidents))
	s.counter("unidose_refused_reports_total", "Reports that a shim had no right to make.", v.RefusedReports)
	for _, system := range v.Systems {
		collectSystem(s, system)
	}
}

func collectSystem(s scrape, system health.System) {
	name := system.Name
	s.flag("unidose_system_open", "Whether a shim holds an open epoch for the outside system.", system.Open, "system", name)
	s.flag("unidose_system_on_probation", "Whether the system was found to be away, and a probe is waiting for its reply.", system.Probation, "system", name)
	s.gauge("unidose_system_epoch", "The system's latest epoch. It rises with each new shim process or connection.", float64(system.Epoch), "system", name)
	for stage, calls := range map[string]int{"unsent": system.Unsent, "awaited": system.Awaited, "in_doubt": system.InDoubt} {
		s.gauge("unidose_calls", "The cell's unfinished calls.", float64(calls), "system", name, "stage", stage)
	}
	for _, shim := range system.Shims {
		s.flag("unidose_replica_hears_shim", "Whether the replica has heard from that shim lately.", shim.Heard, "system", name, "shim", shim.Name)
	}
	if system.Wait.Count > 0 {
		for percentile, us := range map[string]int64{"50": system.Wait.P50US, "99": system.Wait.P99US} {
			s.gauge("unidose_recent_call_seconds", "How long calls took, among the cell's last 200 orders of the past minute.",
				float64(us)/1e6, "system", name, "percentile", percentile)
		}
	}
}
