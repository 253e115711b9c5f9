package horizon

import (
	"fmt"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

// A Watch alone changes a cell's
type Watch struct {
	now   present.Cell
	ages  *ages.Ages
	saved **wire.Horizon
}

// NewWatch keeps only its own part of the state.
func NewWatch(s *wire.EngineState, a *ages.Ages) Watch { return Watch{present.Of(s), a, &s.Horizon} }

// Drop is for a fence that is lifted, or that is to get a new mark.
func (w *Watch) Drop() { *w.saved = nil }

// Keep gives a fenced cell one. Its mark is random, since each leader's stretch of the log is.
func (w *Watch) Keep() {
	if !w.now.IsFenced() {
		return
	}
	if lineage := w.now.Lineage(); *w.saved == nil {
		*w.saved = &wire.Horizon{Mark: (lineage.Stretch + lineage.Chain) | 1}
	}
	(*w.saved).AheadMs = max((*w.saved).AheadMs, w.now.Settings().GetAheadMs())
}

// Renew follows a testimony that fences the cell. If the lost history has gone on since an earlier
// one, neither the wait so far nor the logs with that fence's mark cover it.
func (w *Watch) Renew(testimony *wire.Testimony) {
	if h := *w.saved; h != nil && IsOutlived(h, testimony.Point.GetAtMs(), w.now.MS()) {
		*w.saved = nil
	}
	w.Keep()
}

// CountTime comes before a tick brings the time to nowMS, and after any step.
func (w *Watch) CountTime(nowMS int64) {
	if h := *w.saved; h != nil {
		Tick(h, nowMS-w.now.MS(), !w.ages.Clock().Halted())
	}
}

// Told returns nil unless the cell is fenced.
func (w *Watch) Told() *wire.Horizon {
	if *w.saved == nil {
		return nil
	}
	clock := w.ages.Clock()
	_, latestMS := clock.Range(w.now.MS())
	return At(*w.saved, w.now.MS()-clock.Lead(), latestMS)
}

// Check fails until the horizon has passed.
func Check(told *wire.Horizon, lostAtMS int64) error {
	if wait := Wait(told, lostAtMS); wait > 0 {
		return fmt.Errorf("a request of the lost time could still pass for a new one; try again in %v", WholeSeconds(wait))
	}
	return nil
}

// Mark returns the nonce of the marks that a fenced cell wants in the action logs, or zero.
func (w *Watch) Mark() uint64 { return (*w.saved).GetMark() }
