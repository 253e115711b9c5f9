package sim

import (
	"fmt"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// checkUse wants an event that is told again to have the id that it had. A task that did nothing, and is admitted again, has a new one.
func (w *world) checkUse(e *engine.Engine, tenant string, event *wire.TenantEvent) {
	if event.Incident != nil {
		return
	}
	name := fmt.Sprint(tenant, " ", event.Id, " ", event.Result)
	isSameTask := event.Result == "" || e.Fence() != nil
	if earlier := w.told.latest[name]; isSameTask && earlier != nil && earlier.AtMs > w.told.gone(e, tenant) {
		if w.reached["event told again"]++; earlier.Use != event.Use {
			w.fail("the event %s was told again under another id: %v %v", name, earlier, event)
		}
	}
	w.told.latest[name] = event
}
