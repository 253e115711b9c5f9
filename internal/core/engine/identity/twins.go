package identity

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// Two doors may take a request's id from two of its numbers, and their settings need not show that. A door that can't rule
// it out gives all of a message's numbers, its id among them. Two messages are twins if the id of one is another number of
// the other, and the rules agree. No twin finds a task: the later is only refused, so that one request does not run twice.

// MaxNumbers bounds those of a message, and the ids that the entry of one lists.
const MaxNumbers = 8

// Twins looks among what the cell has.
type Twins struct {
	Entry func(name string) *wire.NameEntry
	File  func(name string, entry *wire.NameEntry)
	// Under returns a task with no request if the id has none.
	Under func(id string) *wire.Task
	// Agree asks the rules, of a task or of a cancellation that has overtaken one.
	Agree func(other *wire.Task) bool
}

// Find returns the twin of a message that has that id and those numbers, or nil. It passes over a task whose sender may rightly ask anew.
func (t Twins) Find(id string, numbers []string) (found *wire.Task) {
	for _, number := range numbers[:min(len(numbers), MaxNumbers)] {
		others := []string{number}
		if number == id {
			others = t.Entry(id).Twins
		}
		for _, other := range others {
			task := t.Under(other)
			isLive := task.Request != nil && task.Result != planning.Failed
			switch {
			case isLive && t.Agree(task):
				return task
			case !isLive && StopsChildren(task.Cancellation) && t.Agree(task):
				found = task
			}
		}
	}
	return found
}

// List lets later messages find this one by its other numbers.
func (t Twins) List(id string, numbers []string) {
	for _, number := range numbers[:min(len(numbers), MaxNumbers)] {
		if number != id {
			entry := t.Entry(number)
			entry.Twins = withLatest(slices.DeleteFunc(entry.Twins, func(kept string) bool { return kept == id }), id, MaxNumbers)
			t.File(number, entry)
		}
	}
}
