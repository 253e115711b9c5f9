package health

import (
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
)

// Status is the little that `status` asks of a replica. Unlike a Report, it reads no disk.
type Status struct {
	replica.Status
	InFlight, InDoubt int
	// Incidents counts the open ones.
	Incidents int
	// Sync is how long its log's writes now take.
	Sync    time.Duration
	Holdups []engine.Holdup
	Failing engine.Failing
	// BackupAgeMS is nil if the cell has never been backed up.
	BackupAgeMS *int64
	// UnmeasuredMS is engine.Engine.UnmeasuredMS.
	UnmeasuredMS int64
	Versions     replica.Versions
	// OldestInUse is the oldest version of the rules that a task still needs.
	OldestInUse uint32
	// Spares is nil in a cell that has none.
	Spares *Spares
	// DisksFull is engine.Engine.DisksFull.
	DisksFull bool
}

// ReadStatus must be called on the core's loop.
func ReadStatus(core *replica.Replica) Status {
	e := core.Engine()
	return Status{core.Status().Shown(), e.InFlight() + e.Parked(), e.InDoubt(), e.OpenIncidents(), core.SyncTime(), e.Holdups(), e.Failing(), backupAgeMS(e), e.UnmeasuredMS(), core.Versions(), e.OldestInUse(), readSpares(core), e.DisksFull()}
}

func backupAgeMS(e *engine.Engine) *int64 {
	if ageMS, backedUp := e.BackupAgeMS(); backedUp {
		return &ageMS
	}
	return nil
}
