package engine

import (
	"iter"

	"github.com/tidwall/btree"
)

// byAdmission holds the tasks in flight, by their numbers.
type byAdmission struct{ btree.Map[uint64, *Task] }

// all goes in order of admission. No task may enter or end meanwhile.
func (b *byAdmission) all() iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		b.Scan(func(_ uint64, task *Task) bool { return yield(task) })
	}
}

// first passes over the suspended tasks, and returns nil if there is no other.
func (b *byAdmission) first() *Task {
	for task := range b.all() {
		if !task.Suspended {
			return task
		}
	}
	return nil
}
