package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/wire"
)

// matchOf says whether a cancellation with those particulars means what the cell has under its id.
func (e *Engine) matchOf(task *wire.Task, particulars []string) identity.Match {
	id := SendersID(task.Id)
	switch {
	case task.Request != nil:
		return e.contestFor(task.Tenant, id, task, e.nameEntry(task.Tenant, id).Rivals).Match(particulars)
	case e.rules.Contradict(task.Particulars, particulars):
		return identity.NoMatch
	}
	return identity.MayMatch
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
	var requests []identity.Request
	for _, sending := range slices.Concat(rivals, []*wire.Sending{{Request: task.Request}}, task.Resends) {
		program, _ := e.rules.Start(sending.Request) // One that these rules can't read has no particulars.
		requests = append(requests, e.subjects.Linked(tenant, program))
	}
	return identity.Contest{ID: id, Sendings: requests[len(rivals):], Rivals: requests[:len(rivals)]}
}

// twins looks for those of a message with these particulars.
func (e *Engine) twins(tenant string, particulars func() []string) identity.Twins {
	return identity.Twins{
		Entry: func(name string) *wire.NameEntry { return e.nameEntry(tenant, name) },
		File:  func(name string, entry *wire.NameEntry) { e.fileNameEntry(tenant, name, entry) },
		Under: func(id string) *wire.Task { return e.cancellable(tenant, id) },
		Agree: func(other *wire.Task) bool { return e.rules.AreTwins(particulars(), particularsOf(e.rules, other)) },
	}
}
