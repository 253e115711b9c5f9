package engine

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/wire"
)

// A request may name parents, such as the standing order that it is one payment of. A parent need not be a task.
// A cancellation of a parent's id stops its children too, whichever comes first. So its name's entry lists them.
// A parent may have other names, which its cancellation brings. They find only its children.

// MaxParents bounds those of a request.
const MaxParents = 32

// cancellationOfParents returns nil unless one of a new request's parents has been cancelled for good.
func (e *Engine) cancellationOfParents(tenant string, program Program) *wire.Signature {
	for _, name := range program.Parents() {
		entry := e.nameEntry(tenant, name)
		parents := identity.LateParents(entry)
		for _, id := range append(entry.StandsFor, name) {
			parents = append(parents, e.cancellable(tenant, id))
		}
		for _, parent := range parents {
			if identity.StopsChildren(parent.Cancellation) && e.subjects.Linked(tenant, program).Match(name, particularsOf(e.rules, parent)) != identity.NoMatch {
				return parent.Cancellation
			}
		}
	}
	return nil
}

func particularsOf(rules Rules, task *wire.Task) []string {
	if task.Request == nil {
		return task.Particulars
	}
	return programOf(rules, task).Particulars()
}

// keepForChildren lets later children find the cancellation by those names. It reports false if a move would miss that.
func (e *Engine) keepForChildren(cancel *wire.Cancel, task *wire.Task, names []string) bool {
	var late *wire.Late
	if e.tookEffect(task) && !cancel.Holds {
		late = &wire.Late{Id: names[0], Cancellation: identity.Sign(cancel, e.tokens.KeepName(cancel.By), e.state.NowMs), Particulars: particularsOf(e.rules, task)}
	}
	for _, name := range names {
		if entry := e.nameEntry(cancel.Tenant, name); identity.Note(entry, name, names[0], late, MaxParents) {
			if e.homes.Stage(cancel.Tenant) == wire.Move_FROZEN {
				return false
			}
			e.fileNameEntry(cancel.Tenant, name, entry)
		}
	}
	return true
}

// joinParents is the last step that may refuse a new task. It reports false if a parent has no room for it.
func (e *Engine) joinParents(key taskKey, parents []string) bool {
	entries := make([]*wire.NameEntry, len(parents))
	for i, parent := range parents {
		if entries[i] = e.nameEntry(key.tenant, parent); !identity.Join(entries[i], key.id, func(id string) bool { return e.IsRunning(key.tenant, id) }) {
			return false
		}
	}
	for i, parent := range parents {
		e.fileNameEntry(key.tenant, parent, entries[i])
	}
	return true
}

// adopt gives a task in flight the parents that its resend names, and that its first sending may not have. It reports false as joinParents does.
func (e *Engine) adopt(task liveTask, key taskKey, resend Program) bool {
	if cancelled := e.cancellationOfParents(key.tenant, resend); cancelled != nil {
		e.stop(task.saved(), &wire.Cancel{By: cancelled.By, Why: cancelled.Why})
		return true
	}
	isListed := func(parent string) bool { return slices.Contains(e.nameEntry(key.tenant, parent).Children, key.id) }
	return e.joinParents(key, slices.DeleteFunc(slices.Clone(resend.Parents()), isListed))
}

// childrenOf is given what the cell has under the cancellation's id.
func (e *Engine) childrenOf(cancel *wire.Cancel, task *wire.Task) (found identity.Family) {
	found.Names = e.contestFor(cancel.Tenant, SendersID(cancel.Id), task, nil).NamesOf(cancel, MaxParents)
	for _, name := range found.Names {
		for _, id := range e.nameEntry(cancel.Tenant, name).Children {
			switch child := e.underID(cancel.Tenant, id); {
			case child.Request == nil:
			case e.contestFor(cancel.Tenant, name, &wire.Task{Request: child.Request}, nil).IsMeantBy(cancel.Particulars):
				found.Meant = append(found.Meant, strings.Clone(id))
			case e.IsRunning(cancel.Tenant, id):
				found.OthersRun = true
			}
		}
	}
	return found
}

// leastStopped returns the task that a cancellation answers for. That is its own, unless it has reached a child too late, or may have.
func (e *Engine) leastStopped(least *wire.Task, children []string) *wire.Task {
	for _, id := range children {
		if child := e.underID(least.Tenant, id); child.Cancellation != nil && !e.tookEffect(least) && (child.Result == "" || e.tookEffect(child)) {
			least = child
		}
	}
	return least
}
