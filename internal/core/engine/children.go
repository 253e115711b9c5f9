package engine

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/wire"
)

// A request may name parents, such as the standing order that it is one payment of. A parent need not be a task.
// A cancellation of a parent's id stops its children too, whichever comes first. So its name's entry lists them.

// MaxParents bounds those of a request, and maxChildren those that one parent has in flight.
const MaxParents, maxChildren = 16, 256

// cancellationOfParents returns nil unless one of a new request's parents has been cancelled for good.
func (e *Engine) cancellationOfParents(tenant string, program Program) *wire.Signature {
	for _, id := range program.Parents() {
		parent := e.cancellable(tenant, id)
		if parent.Cancellation == nil || parent.Cancellation.Holds {
			continue
		}
		said := parent.Particulars
		if parent.Request != nil {
			said = programOf(e.rules, parent).Particulars()
		}
		if program.Match(id, said) != identity.NoMatch {
			return parent.Cancellation
		}
	}
	return nil
}

// joinParents is the last step that may refuse a new task. It reports false if a parent has no room for it.
func (e *Engine) joinParents(key taskKey, parents []string) bool {
	entries := make([]*wire.NameEntry, len(parents))
	for i, parent := range parents {
		entry := e.nameEntry(key.tenant, parent)
		entry.Children = slices.DeleteFunc(entry.Children, func(id string) bool { return !e.IsRunning(key.tenant, id) })
		if len(entry.Children) == maxChildren {
			return false
		}
		entry.Children = append(entry.Children, key.id)
		entries[i] = entry
	}
	for i, parent := range parents {
		e.fileNameEntry(key.tenant, parent, entries[i])
	}
	return true
}

// A family is what a cancellation finds among the listed children of its id.
type family struct {
	meant []string
	// othersRun says that some are in flight, and contradict it.
	othersRun bool
}

func (e *Engine) childrenOf(cancel *wire.Cancel, entry *wire.NameEntry) (found family) {
	for _, id := range entry.Children {
		switch child := e.underID(cancel.Tenant, id); {
		case child.Request == nil:
		case e.contestFor(SendersID(cancel.Id), &wire.Task{Request: child.Request}, nil).IsMeantBy(cancel.Particulars):
			found.meant = append(found.meant, strings.Clone(id))
		case e.IsRunning(cancel.Tenant, id):
			found.othersRun = true
		}
	}
	return found
}

// leastStopped returns the task that a cancellation answers for. That is its own, unless it has reached a child too late, or may have.
func (e *Engine) leastStopped(own *wire.Task, children []string) *wire.Task {
	least := own
	for _, id := range children {
		child := e.underID(own.Tenant, id)
		switch {
		case child.Cancellation == nil, e.tookEffect(least):
		case child.Result == "", e.tookEffect(child):
			least = child
		}
	}
	return least
}
