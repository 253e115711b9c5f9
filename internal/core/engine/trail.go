package engine

import (
	"larchfield.example/unidose/internal/core/engine/trail"
	"larchfield.example/unidose/internal/core/wire"
)

// fileChange records that a person changed something about the task with that request.
func (e *Engine) fileChange(what, by, tenant, id string, request []byte) {
	e.trail.File(e.changeOf(what, by, tenant, id, request), e.trailTime())
}

func (e *Engine) changeOf(what, by, tenant, id string, request []byte) *wire.Event {
	event := &wire.Event{Action: wire.Event_CHANGED, What: what, By: by, Tenant: tenant, Id: id}
	if program, err := e.rules.Start(request); err == nil {
		event.Subject = program.Plan().Subject
	}
	return event
}

// A hash can match by chance, so each of the following may also give a few items that
// are about something else.

// RunningAbout returns the subject's tasks in flight, each an encoded wire.Task.
func (e *Engine) RunningAbout(tenant, subject string) (records [][]byte) {
	wanted := e.tenants.Of(tenant).Slot
	for task := range e.allTasks() {
		if task.tenantSlot == wanted && task.subject() == subject {
			records = append(records, task.encoded())
		}
	}
	return records
}

func (e *Engine) trailTime() trail.Time {
	return trail.Time{NowMS: e.state.NowMs, ExpiredMS: e.ages.ExpiredMS()}
}
