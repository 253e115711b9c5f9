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
}

// ReadStatus must be called on the core's loop.
func ReadStatus(core *replica.Replica) Status {
	e := core.Engine()
	return Status{core.Status(), e.InFlight() + e.Parked(), e.InDoubt(), e.OpenIncidents(), core.SyncTime(), e.Holdups(), e.Failing()}
}
