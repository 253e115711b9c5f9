package engine

import (
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/wire"
)

// isOtherThan reports whether the cancellation is meant for another task than the one that has its id.
func (e *Engine) isOtherThan(task *wire.Task, cancel *wire.Cancel, entry *wire.NameEntry) bool {
	if task.Request == nil {
		return e.rules.Contradict(task.Particulars, cancel.Particulars)
	}
	return !e.contestFor(cancel.Tenant, SendersID(cancel.Id), task, entry.Rivals).IsMeantBy(cancel.Particulars)
}

// keepRival is for a request that is refused because the task has its id.
func (e *Engine) keepRival(admit *wire.Admit, program Program, task *wire.Task) {
	if e.homes.Stage(admit.Tenant) == wire.Move_FROZEN {
		return
	}
	entry := e.nameEntry(admit.Tenant, admit.Id)
	if e.contestFor(admit.Tenant, admit.Id, task, entry.Rivals).IsNewRival(program) {
		entry.Rivals = append(entry.Rivals, &wire.Sending{Door: admit.Door, Request: admit.Request})
		e.fileNameEntry(admit.Tenant, admit.Id, entry)
	}
}

func (e *Engine) contestFor(tenant, id string, task *wire.Task, rivals []*wire.Sending) identity.Contest {
	sendings := append([]*wire.Sending{{Request: task.Request}}, task.Resends...)
	return identity.Contest{ID: id, Sendings: e.requestsOf(tenant, sendings), Rivals: e.requestsOf(tenant, rivals)}
}

func (e *Engine) requestsOf(tenant string, sendings []*wire.Sending) (requests []identity.Request) {
	for _, sending := range sendings {
		program, _ := e.rules.Start(sending.Request) // One that these rules can't read has no particulars.
		requests = append(requests, e.linked(tenant, program))
	}
	return requests
}
