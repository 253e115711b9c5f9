package engine

import (
	"errors"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/wire"
)

func (e *Engine) changeSettings(settings *wire.Settings) error {
	// The command checks more, but nothing that arrives by the API may get past this.
	if min(settings.WindowMs, settings.DeadlineMs, int64(settings.MaxInFlight), int64(settings.CallTicks)) <= 0 || settings.AheadMs < 0 ||
		len(settings.Deferrable) > 0 && settings.MaxDeferred == 0 ||
		max(settings.WindowMs, settings.DeadlineMs, settings.AheadMs, settings.RetentionMs) > ages.MaxSettingMS ||
		settings.RetentionMs < settings.WindowMs+settings.AheadMs+settings.DeadlineMs {
		return errors.New("a setting is missing or out of range, or records would not be kept for as long as they count")
	}
	if settings.Total != e.state.Settings.GetTotal() && (e.InFlight() > 0 || len(e.queues.All()) > 0 || e.state.Waiting != nil) {
		// The ordering decides which lanes a task joins.
		if e.state.Fence == nil {
			return errors.New("the ordering can change only while nothing is in flight or deferred")
		}
		// A fenced cell can't finish its tasks, and may need the other settings before its replay.
		settings.Total = !settings.Total
	}
	if e.state.Replay != nil {
		e.state.Replay = &wire.Replay{} // Its run chose what to pass over by the old retention, and must be repeated.
	}
	if e.state.WaitingReplay != nil {
		e.state.WaitingReplay = &wire.Replay{}
	}
	if settings.RetentionMs < e.state.Settings.GetRetentionMs() {
		e.ages.NoteShortening()
	}
	e.ages.NoteWindow(e.state.Settings.GetWindowMs())
	if settings.WindowMs != e.state.Settings.GetWindowMs() {
		e.pinWindows()
	}
	e.ages.ChangeAgreed(settings)
	e.state.Settings = settings
	e.wakeAll() // Limits may have risen.
	return nil
}
