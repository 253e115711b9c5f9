package engine

import (
	"fmt"

	"larchfield.example/unidose/internal/core/engine/horizon"
	"larchfield.example/unidose/internal/core/wire"
)

// keepHorizon gives a fenced cell one. Its mark is random, since each leader's stretch of the log is.
func (e *Engine) keepHorizon() {
	if e.state.Fence == nil {
		return
	}
	if lineage := e.state.Lineage; e.state.Horizon == nil {
		e.state.Horizon = &wire.Horizon{Mark: (lineage.Stretch + lineage.Chain) | 1}
	}
	e.state.Horizon.AheadMs = max(e.state.Horizon.AheadMs, e.state.Settings.GetAheadMs())
}

// renewHorizon follows a testimony that fences the cell. If the lost history has gone on since an earlier
// one, neither the wait so far nor the logs with that fence's mark cover it.
func (e *Engine) renewHorizon(testimony *wire.Testimony) {
	if h := e.state.Horizon; h != nil && horizon.IsOutlived(h, testimony.Point.GetAtMs(), e.state.NowMs) {
		e.state.Horizon = nil
	}
	e.keepHorizon()
}

// countFencedTime comes before a tick brings the time to nowMS, and after any step.
func (e *Engine) countFencedTime(nowMS int64) {
	if h := e.state.Horizon; h != nil {
		horizon.Tick(h, nowMS-e.state.NowMs, !e.ages.Clock().Halted())
	}
}

// toldHorizon returns nil unless the cell is fenced.
func (e *Engine) toldHorizon() *wire.Horizon {
	if e.state.Horizon == nil {
		return nil
	}
	clock := e.ages.Clock()
	_, latestMS := clock.Range(e.state.NowMs)
	return horizon.At(e.state.Horizon, e.state.NowMs-clock.Lead(), latestMS)
}

func checkHorizon(told *wire.Horizon, lostAtMS int64) error {
	if wait := horizon.Wait(told, lostAtMS); wait > 0 {
		return fmt.Errorf("a request of the lost time could still pass for a new one; try again in %v", horizon.WholeSeconds(wait))
	}
	return nil
}

// Mark returns the nonce of the marks that the cell wants in the action logs, or zero. An instance whose log
// was missing may have been down all the time that the cell was fenced.
func (e *Engine) Mark() uint64 {
	if e.state.Fence == nil {
		return e.state.Waiting.GetMark()
	}
	return e.state.Horizon.GetMark()
}
