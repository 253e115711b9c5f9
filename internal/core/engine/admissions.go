package engine

import (
	"iter"

	"github.com/tidwall/btree"
)

// byAdmission holds the tasks in flight, by their numbers. It also gives each a slot, by which it is found
// at once. Slots differ between replicas, so they must decide nothing.
type byAdmission struct {
	btree.Map[uint64, *Task]
	slots []*Task
	free  []uint32
}

// Set adds a task.
func (b *byAdmission) Set(number uint64, task *Task) {
	b.Map.Set(number, task)
	if len(b.free) == 0 {
		b.free, b.slots = append(b.free, uint32(len(b.slots))), append(b.slots, nil)
	}
	last := len(b.free) - 1
	task.slot, b.free = b.free[last], b.free[:last]
	b.slots[task.slot] = task
}

// Delete takes out the task with that number, if there is one.
func (b *byAdmission) Delete(number uint64) {
	if task, found := b.Map.Delete(number); found {
		b.slots[task.slot], b.free = nil, append(b.free, task.slot)
	}
}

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
