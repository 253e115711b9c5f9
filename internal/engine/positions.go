package engine

import (
	"iter"

	"github.com/tidwall/btree"
)

const positionsPerPage = 64

// byPosition holds the tasks in flight. Their positions are close together, so
// pages keep the tree small enough to stay in the processor's cache.
type byPosition struct {
	pages btree.Map[uint64, *positionPage]
	count int
}

type positionPage struct {
	count int
	tasks [positionsPerPage]*Task
}

// get returns nil if no task in flight has the position.
func (b *byPosition) get(position uint64) *Task {
	if page, ok := b.pages.Get(position / positionsPerPage); ok {
		return page.tasks[position%positionsPerPage]
	}
	return nil
}

func (b *byPosition) add(task *Task) {
	page, ok := b.pages.Get(task.Position / positionsPerPage)
	if !ok {
		page = &positionPage{}
		b.pages.Set(task.Position/positionsPerPage, page)
	}
	page.tasks[task.Position%positionsPerPage] = task
	page.count++
	b.count++
}

func (b *byPosition) remove(task *Task) {
	page, _ := b.pages.Get(task.Position / positionsPerPage)
	page.tasks[task.Position%positionsPerPage] = nil
	b.count--
	if page.count--; page.count == 0 {
		b.pages.Delete(task.Position / positionsPerPage)
	}
}

// all goes in position order. No task may enter or end meanwhile.
func (b *byPosition) all() iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		b.pages.Scan(func(_ uint64, page *positionPage) bool {
			for _, task := range &page.tasks {
				if task != nil && !yield(task) {
					return false
				}
			}
			return true
		})
	}
}

// first returns nil if there is no task.
func (b *byPosition) first() *Task {
	for task := range b.all() {
		return task
	}
	return nil
}
