package engine

import (
	"errors"

	"unidose/internal/wire"
)

func (e *Engine) changeSettings(settings *wire.Settings) error {
	if settings.Total != e.state.Settings.GetTotal() && e.tasks.count > 0 {
		// The ordering decides which lanes a task joins.
		return errors.New("the ordering can change only while nothing is in flight")
	}
	e.state.Settings = settings
	e.wakeAll() // Limits may have risen.
	return nil
}
