// Package health reads how a replica is doing, for the metrics, the health checks
// and the console. It reads only when asked, so it costs a task nothing, and it
// holds no subject's data.
package health

import (
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
)

// Silent is the role of a peer that the replica does not hear.
const Silent = "silent"

// Report is one replica's own view of its cell. Unless Serving, it may be stale.
type Report struct {
	Name    string `json:"name"`
	Cell    string `json:"cell"`
	Role    string `json:"role"`
	Serving bool   `json:"serving"`
	Trusted bool   `json:"trusted"`
	Term    uint64 `json:"term"`
	Applied uint64 `json:"applied"`
	// Halt, unless empty, says why the whole cell serves nobody.
	Halt string `json:"halt"`
	// Fence is nil unless the cell is fenced.
	Fence *Fence `json:"fence,omitempty"`
	// Waiting is nil unless some tenants wait for action logs.
	Waiting *Waiting `json:"waiting,omitempty"`
	// DiskLoss, unless empty, says how it lost its disk. It has not caught up since.
	DiskLoss string `json:"disk_loss"`
	// Slow, unless empty, says why it asks clients to avoid it.
	Slow string `json:"slow"`
	// These are the two ends of replica.Replica.Cost.
	BestCostUS  int64 `json:"best_cost_us"`
	WorstCostUS int64 `json:"worst_cost_us"`
	// Crawling says that it is not serving because its disk is far slower than its peers'.
	Crawling bool `json:"crawling"`
	// Stuck says that it is not serving because most of the cell's disks are stuck.
	Stuck bool `json:"stuck"`
	// DisksFull says that the cell refuses new tasks, since too few of its disks have room to spare.
	DisksFull bool `json:"disks_full"`
	// Version is the cell's, and OldestInUse the oldest of the rules that a task still needs.
	Version     *wire.CellVersion `json:"-"`
	OldestInUse uint32            `json:"-"`
	// Total says that every task waits for all those before it.
	Total bool `json:"total"`
	// Position is the highest that a task has taken.
	Position    uint64    `json:"position"`
	InFlight    int       `json:"in_flight"`
	MaxInFlight int       `json:"max_in_flight"`
	InDoubt     int       `json:"in_doubt"`
	Replicas    []Replica `json:"replicas"`
	Systems     []System  `json:"systems"`
	// Spares is nil in a cell that has none.
	Spares *Spares `json:"spares,omitempty"`
	// Deferred counts the tasks that wait on disk to make their last calls. They are not InFlight.
	Deferred    int `json:"deferred"`
	MaxDeferred int `json:"max_deferred"`
	// Incidents counts the open ones.
	Incidents int `json:"incidents"`
	// Attention has InDoubt and Incidents by tenant.
	Attention map[string]engine.Attention `json:"-"`
	// Failures has those of the last five minutes.
	Failures engine.Failures `json:"-"`
	// BackupAgeMS is nil if the cell has never been backed up.
	BackupAgeMS *int64 `json:"backup_age_ms,omitempty"`
	// RefusedReports counts those that shims had no right to make, since the replica started.
	RefusedReports uint64 `json:"refused_reports"`
	Ends           Ends   `json:"ends"`
	// Wait runs from admission to the last reply, of the tasks that were served.
	Wait Waits `json:"wait"`
	// AtMS is when all this was read, in Unix milliseconds.
	AtMS int64 `json:"at_ms"`
}

// Ends counts the tasks that have ended in the cell. Replicas that are in step agree on it.
type Ends struct {
	Done     uint64 `json:"done"`
	Rejected uint64 `json:"rejected"`
	Failed   uint64 `json:"failed"`
	// Cancelled tasks are not among the failed.
	Cancelled uint64 `json:"cancelled"`
	// These say when the latest task failed, in Unix milliseconds, and why. They are zero if none has.
	FailedMS     int64  `json:"failed_ms"`
	FailedReason string `json:"failed_reason"`
	// FailedLately says that this was in the last five minutes.
	FailedLately bool `json:"failed_lately"`
}

// lately is also how long the alert for failures in deploy/alerts.yml lasts.
const lately = 5 * time.Minute

func describeEnds(ends *wire.Ends, nowMS int64) Ends {
	return Ends{
		Done: ends.GetDone(), Rejected: ends.GetRejected(), Failed: ends.GetFailed(), FailedMS: ends.GetFailedMs(), FailedReason: ends.GetFailedReason(),
		Cancelled: ends.GetCancelled(), FailedLately: ends.GetFailed() > 0 && nowMS-ends.GetFailedMs() < lately.Milliseconds(),
	}
}

// Replica is a member of the cell.
type Replica struct {
	Name string `json:"name"`
	Zone string `json:"zone"`
	URL  string `json:"url"`
	Role string `json:"role"`
	// ClockOffsetMS is how far its wall clock is ahead of the cell's time, as last heard.
	ClockOffsetMS int64 `json:"clock_offset_ms"`
	ClockWrong    bool  `json:"clock_wrong"`
}

func read(core *replica.Replica, latest *config.Deployment, cell *config.Cell, systems []*config.System) *Report {
	status, contacts, engine := core.Status().Shown(), core.Contacts(), core.Engine()
	v := &Report{
		Name: cell.Replicas[core.ID-1].Name, Cell: cell.Name, Spares: readSpares(core),
		Role: status.Role, Serving: status.Serving, Halt: status.Halt, Fence: DescribeFence(status), Waiting: DescribeWaiting(status), Crawling: status.Crawling, Stuck: status.Stuck,
		Slow: status.Slow, BestCostUS: core.Cost().Best.Microseconds(), WorstCostUS: core.Cost().Worst.Microseconds(),
		Trusted: status.Trusted, DiskLoss: status.DiskLoss, Term: status.Term, Applied: status.Applied,
		Position: engine.LastPosition(), InFlight: engine.InFlight(), InDoubt: engine.InDoubt(),
		Incidents: engine.OpenIncidents(), RefusedReports: core.RefusedReports(), Ends: describeEnds(engine.Ends(), engine.NowMS()),
		MaxInFlight: engine.Places(), Total: engine.Settings().GetTotal(),
		Attention: engine.Attention(), Failures: engine.FailuresAfter(engine.NowMS() - lately.Milliseconds()),
		Version: engine.Version(), OldestInUse: engine.OldestInUse(), DisksFull: engine.DisksFull(),
		Deferred: engine.Parked(), MaxDeferred: int(engine.Settings().GetMaxDeferred()), BackupAgeMS: backupAgeMS(engine),
	}
	contacts.Peers[core.ID] = status.Role
	for i, member := range cell.Replicas {
		member = latest.Latest(member)
		role := contacts.Peers[i+1]
		if role == "" {
			role = Silent
		}
		offsetMS, wrong := engine.ClockOffset(uint64(i + 1))
		v.Replicas = append(v.Replicas, Replica{member.Name, member.Zone, member.URL(), role, offsetMS, wrong})
	}
	v.Systems = describeSystems(engine, contacts.Shims, systems)
	return v
}
