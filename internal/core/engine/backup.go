package engine

import (
	"errors"

	"larchfield.example/unidose/internal/core/wire"
)

// AfterBackup stands in a witness's place in the fence of a cell that was restored from a backup.
const AfterBackup = "all that came after its backup"

// FenceAsRestored is for the state in a backup, before any replica is given it. It ends the backup's
// stretch there, so whoever saw more of that history is of another from the first message on.
// One backup always gives one result, since each machine may restore it for itself.
func (e *Engine) FenceAsRestored() {
	e.Begin(&wire.Entry{Stretch: e.state.Lineage.Chain | 1})
	e.HashEntry([]byte(AfterBackup))
	e.raiseFence(&wire.Testimony{Witness: AfterBackup, Point: &wire.Point{Cell: e.cell}})
	if len(e.state.Fence.Testimonies) == 1 { // It was not fenced already.
		e.state.Fence.RememberedMs = e.state.NowMs
	}
	e.horizon.Drop() // Each start from this backup must get a mark of its own.
	e.state.BackedUpMs = e.state.NowMs
}

func (e *Engine) noteBackup(atMS int64) error {
	if atMS <= 0 {
		return errors.New("a backup needs its time")
	}
	e.state.BackedUpMs = min(max(e.state.BackedUpMs, atMS), e.state.NowMs)
	return nil
}

// BackupAgeMS returns how far the newest backup is behind the cell. It reports false if there has been none.
func (e *Engine) BackupAgeMS() (ageMS int64, backedUp bool) {
	return max(0, e.state.NowMs-e.state.BackedUpMs), e.state.BackedUpMs != 0
}
