package fair

import (
	"iter"
	"slices"
	"sort"
	"strings"
)

// A Queue has a line for each tenant, and the lines take turns. So a tenant that asks for little waits
// for one item of each other tenant, and not for all that a flood has sent. The zero value is ready to use.
type Queue[T any] struct {
	lines map[string]*line[T]
	// turns has the lines, of which none is empty, with the next to be served first.
	turns  []*line[T]
	length int
}

type line[T any] struct {
	tenant string
	items  []T
	// few saves a short line an allocation.
	few [4]T
}

// Len counts the items of all tenants.
func (q *Queue[T]) Len() int { return q.length }

// Longest returns the length of the longest line.
func (q *Queue[T]) Longest() (length int) {
	for _, l := range q.turns {
		length = max(length, len(l.items))
	}
	return length
}

// Push puts an item at the end of its tenant's line.
func (q *Queue[T]) Push(tenant string, item T) {
	l := q.lines[tenant]
	if l == nil {
		if q.lines == nil {
			q.lines = map[string]*line[T]{}
		}
		l = &line[T]{tenant: strings.Clone(tenant)} // The line may outlast the request that has the name.
		l.items, q.lines[l.tenant], q.turns = l.few[:0], l, append(q.turns, l)
	}
	l.items = append(l.items, item)
	q.length++
}

// Pop takes the first item of the line whose turn it is. There must be one.
func (q *Queue[T]) Pop() T {
	l := q.turns[0]
	if q.turns[0], q.turns = nil, q.turns[1:]; len(l.items) > 1 {
		q.turns = append(q.turns, l)
	}
	return q.takeFirst(l)
}

func (q *Queue[T]) takeFirst(l *line[T]) (first T) {
	first, l.items[0] = l.items[0], first
	if l.items = l.items[1:]; len(l.items) == 0 {
		delete(q.lines, l.tenant)
	}
	q.length--
	return first
}

// Firsts yields the first item of each line.
func (q *Queue[T]) Firsts() iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, l := range q.turns {
			if !yield(l.items[0]) {
				return
			}
		}
	}
}

// Trim takes the first items of the longest lines until only limit are left, and gives each to drop.
func (q *Queue[T]) Trim(limit int, drop func(T)) {
	// Lines of that length would leave too many, and lines that are one shorter would not.
	tooLong := sort.Search(q.length+1, func(length int) bool {
		left := 0
		for _, l := range q.turns {
			left += min(len(l.items), length)
		}
		return left > limit
	})
	for _, length := range []int{tooLong, tooLong - 1} {
		for _, l := range q.turns {
			for len(l.items) > length && q.length > limit {
				drop(q.takeFirst(l))
			}
		}
	}
	q.turns = slices.DeleteFunc(q.turns, func(l *line[T]) bool { return len(l.items) == 0 })
}
