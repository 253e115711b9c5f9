package metrics

import (
	"math"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/health"
)

// roleHeader is in a ready replica's answer at /readyz. A client saves a hop by using the leader.
const roleHeader = "Unidose-Role"

// ForReplica returns the handler of a replica's Paths. It is ready while it would take a task,
// unless it is far slower than three peers that are ready.
func ForReplica(a *app.Definition, cell, name, zone string, watch *health.Watch[health.Report], standing func() (replica.Status, error),
	answers *Answers, more ...prometheus.Collector,
) http.Handler {
	m := monitor[health.Report]{a, watch, collectReplica, func(header http.Header) string {
		status, err := standing()
		if err != nil {
			return err.Error()
		}
		why := replicaUnready(status)
		if why == "" {
			header.Set(roleHeader, status.Role)
		}
		return why
	}}
	return m.handler(prometheus.Labels{"cell": cell, "node": name, "zone": zone}, append(more, answers.counts, answers.waits)...)
}

func replicaUnready(v replica.Status) string {
	switch {
	case v.Leaving:
		return "stopping"
	case v.Serving && v.Slow != "":
		return "slow: its " + strings.ReplaceAll(v.Slow, "_", " ") + " is far slower than its peers'; it still answers"
	case v.Serving:
		return ""
	case v.Halt != "":
		return "the cell is halted: " + v.Halt
	case v.DiskLoss != "":
		return "disk " + v.DiskLoss + ": waiting for three trusted peers, or all four, to catch it up; nobody can vouch for it"
	case !v.Trusted:
		return "suspect: waiting for three trusted peers, or all four, to catch it up"
	case v.Stuck:
		return "most of its cell's disks are stuck; it still answers a client that waits long enough"
	case v.Crawling:
		return "its disk is far slower than its peers'"
	case v.Role == replica.Recovering:
		return "catching up with its peers"
	}
	return "out of touch with a majority of its cell"
}

func collectReplica(s scrape, v *health.Report) {
	s.flag("replica_serving", "Whether the replica would take a {task} now.", v.Serving)
	s.flag("cell_halted", "Whether the cell serves nobody until its operator acts, and why.", v.Halt != "", "reason", v.Halt)
	s.flag("cell_fenced", "Whether a witness remembers something that the cell has forgotten.", v.Fence != nil)
	s.flag("cell_lacks_logs", "Whether some {tenant}s get 503 until unfence is given another action log.", v.Waiting != nil)
	s.flag("cell_disks_full", "Whether the cell answers new {task}s with 429, since fewer than three replicas have room to spare.", v.DisksFull)
	s.version("cell_version", "The version that the cell goes by, as far as the replica has applied.", v.Version)
	s.gauge("oldest_rules_in_use", "The oldest version of the rules under which a {task} has yet to end, or else the cell's.", float64(v.OldestInUse))
	s.flag("replica_trusted", "Whether the replica's disk is known to be current.", v.Trusted)
	for _, how := range []string{replica.SetAside, replica.Blank, replica.RolledBack} {
		s.flag("replica_disk_lost", "Whether the replica has lost its disk in that way, and not caught up since.", v.DiskLoss == how, "how", how)
	}
	for _, cause := range []string{replica.SlowDisk, replica.SlowAnswers} {
		s.flag("replica_slow", "Whether the replica asks clients to avoid it, for that cause.", v.Slow == cause, "cause", cause)
	}
	for end, us := range map[string]int64{"best": v.BestCostUS, "worst": v.WorstCostUS} {
		s.gauge("replica_cost_seconds", "How long a commit and a round trip to the shims would take if the replica led.", float64(us)/1e6, "at", end)
	}
	s.flag("replica_leading", "Whether the replica claims to lead its cell.", v.Role == replica.Leader)
	s.gauge("replica_term", "The Raft term. It rises with each election, and leaps at a vouch.", float64(v.Term))
	s.gauge("replica_applied_index", "The last log entry that the replica has applied.", float64(v.Applied))
	for _, peer := range v.Replicas {
		s.gauge("clock_offset_seconds", "How far that replica's wall clock is ahead of the cell's time.", float64(peer.ClockOffsetMS)/1000, "replica", peer.Name)
		s.flag("clock_wrong", "Whether that replica's wall clock is over 10 seconds from the cell's time.", peer.ClockWrong, "replica", peer.Name)
		if peer.Name != v.Name {
			s.flag("replica_hears_peer", "Whether the replica has heard from that peer lately.", peer.Role != health.Silent, "peer", peer.Name)
		}
	}
	if v.Spares != nil {
		s.gauge("spares_ready", "The spares that could take a name now.", float64(len(v.Spares.Ready)))
		for _, peer := range v.Replicas {
			s.flag("replica_irreplaceable", "Whether that replica is silent, and no spare can take its name.", v.Spares.Obstacles[peer.Name] != "", "replica", peer.Name)
			s.gauge("name_holder", "Which machine holds that replica's name.", 1, "replica", peer.Name, "machine", v.Spares.Holders.Machines[peer.Name])
		}
	}
	s.gauge("last_position", "The position of the cell's newest {task}.", float64(v.Position))
	ends := map[string]uint64{engine.Rejected: v.Ends.Rejected, engine.Failed: v.Ends.Failed, engine.ReasonCancelled: v.Ends.Cancelled}
	ends[s.app.Done] += v.Ends.Done
	for outcome, count := range ends {
		// A replica that is catching up has older counts, which would look like a reset and then a burst.
		if v.Serving {
			s.counter("{task}s_ended_total", "The {task}s that have ended in the cell. Each replica counts them all, so take the max.", count, "outcome", outcome)
		}
	}
	s.gauge("last_failure_timestamp_seconds", "When the cell's latest failed {task} ended, or 0 if none has.", float64(v.Ends.FailedMS)/1000)
	s.gauge("{task}s_in_flight", "The cell's unfinished {task}s, but for the deferred ones.", float64(v.InFlight))
	s.gauge("{task}s_in_flight_limit", "The unfinished {task}s at which the cell answers 429.", float64(v.MaxInFlight))
	s.gauge("{task}s_deferred", "The cell's {task}s that wait on disk to make the calls that they owe.", float64(v.Deferred))
	s.gauge("{task}s_deferred_limit", "The deferred {task}s at which the cell answers 429.", float64(v.MaxDeferred))
	s.gauge("{task}s_in_doubt", "The cell's {task}s that have a call in doubt.", float64(v.InDoubt))
	s.gauge("incidents_open", "The cell's incidents that no person has closed.", float64(v.Incidents))
	backupAge := math.Inf(1)
	if v.BackupAgeMS != nil {
		backupAge = float64(*v.BackupAgeMS) / 1000
	}
	s.gauge("backup_age_seconds", "How far the cell's newest backup is behind it, or +Inf if it has none.", backupAge)
	s.counter("refused_reports_total", "Reports that a shim had no right to make.", v.RefusedReports)
	for _, system := range v.Systems {
		collectSystem(s, system)
	}
}

func collectSystem(s scrape, system health.System) {
	name := system.Name
	s.gauge("system_instances", "How many instances the label stands for. SYSTEM/* is all the named ones that have no series of their own.", float64(system.Instances), "system", name)
	s.flag("system_open", "Whether a shim holds an open epoch for the outside system.", system.Open, "system", name)
	s.flag("system_on_probation", "Whether the system was found to be away, and has answered neither a probe nor its calls in doubt.", system.Probation, "system", name)
	s.gauge("system_epoch", "The system's latest epoch. It rises with each new shim process or connection.", float64(system.Epoch), "system", name)
	for stage, calls := range map[string]int{"unsent": system.Unsent, "awaited": system.Awaited, "in_doubt": system.InDoubt} {
		s.gauge("calls", "The cell's unfinished calls.", float64(calls), "system", name, "stage", stage)
	}
	for _, shim := range system.Shims {
		s.flag("replica_hears_shim", "Whether the replica has heard from that shim lately.", shim.Heard, "system", name, "shim", shim.Name)
	}
	if system.Wait.Count > 0 {
		for percentile, us := range map[string]int64{"50": system.Wait.P50US, "99": system.Wait.P99US} {
			s.gauge("recent_call_seconds", "How long calls took, among the cell's last 200 {task}s of the past minute.",
				float64(us)/1e6, "system", name, "percentile", percentile)
		}
	}
}
