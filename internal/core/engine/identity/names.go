package identity

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// The rule: a cancellation that fits its id stops that id's later children, by whichever name they call it, and whatever has become of
// the id's own task. A child finds it under the id, or else through the entry of the name that the child gives.

// NamesOf returns those by which children may call a cancellation's id: that itself, and no more than so many others.
// A task that has a parent may share a number with it. Its cancellation must not stop the parent's other children.
func (c Contest) NamesOf(cancel *wire.Cancel, most int) []string {
	others := cancel.KnownAs
	if slices.ContainsFunc(c.Sendings, func(sending Request) bool { return len(sending.Parents()) > 0 }) {
		others = cancel.OnlyKnownAs
	}
	return append([]string{c.ID}, others[:min(len(others), most)]...)
}

// lateRenewalMS keeps a sender that repeats a late cancellation from taking a slot each time.
const lateRenewalMS = 60_000

// Note puts a cancellation of that id in the entry of one of its names, which keeps no more than so many others. It reports whether
// that has changed. late is nil unless the id's task has taken effect, and so keeps no cancellation.
func Note(entry *wire.NameEntry, name, id string, late *wire.Late, most int) (changed bool) {
	switch {
	case late != nil:
		isIt := func(kept *wire.Late) bool { return kept.Id == id }
		if i := slices.IndexFunc(entry.Late, isIt); i >= 0 && late.Cancellation.AtMs-entry.Late[i].Cancellation.AtMs < lateRenewalMS {
			return false
		}
		entry.Late = withLatest(slices.DeleteFunc(entry.Late, isIt), late, most)
	case name != id:
		entry.StandsFor = withLatest(slices.DeleteFunc(entry.StandsFor, func(kept string) bool { return kept == id }), id, most)
	}
	return late != nil || name != id
}

func withLatest[T any](others []T, latest T, most int) []T {
	return append(others[max(0, len(others)-most):], latest)
}

// LateParents returns the entry's late cancellations, as if each had overtaken its task.
func LateParents(entry *wire.NameEntry) (parents []*wire.Task) {
	for _, late := range entry.Late {
		parents = append(parents, &wire.Task{Cancellation: late.Cancellation, Particulars: late.Particulars})
	}
	return parents
}

// maxChildren bounds those that one parent has in flight.
const maxChildren = 256

// Join lists a child in its parent's entry, in place of those that have ended. It reports false if there is no room.
func Join(entry *wire.NameEntry, id string, isRunning func(id string) bool) bool {
	entry.Children = append(slices.DeleteFunc(entry.Children, func(child string) bool { return !isRunning(child) }), id)
	return len(entry.Children) <= maxChildren
}
