// Package roster keeps slots in the order of their numbers, where nearly every new number is the highest yet. To
// add such a one, or to remove any, takes constant time and searches nothing.
package roster

import (
	"cmp"
	"iter"
	"slices"
)

// Roster is empty at first.
type Roster[S ~uint32] struct {
	// lines is sorted. A line counts only while numbers has its number for its slot, and none before first does.
	lines   []line[S]
	numbers []uint64
	first   int
	count   int
}

type line[S ~uint32] struct {
	number uint64
	slot   S
}

// The lines that no longer count are dropped once there are linesPerSlot for each that does, and some more.
const linesPerSlot, spareLines = 4, 64

func (r *Roster[S]) isStale(l line[S]) bool { return r.numbers[l.slot] != l.number }

func (r *Roster[S]) search(number uint64) (int, bool) {
	return slices.BinarySearchFunc(r.lines, number, func(l line[S], number uint64) int { return cmp.Compare(l.number, number) })
}

// Add takes a slot and a number above zero, of which it has neither.
func (r *Roster[S]) Add(number uint64, slot S) {
	for len(r.numbers) <= int(slot) {
		r.numbers = append(r.numbers, 0)
	}
	r.numbers[slot] = number
	r.count++
	if len(r.lines) == 0 || r.lines[len(r.lines)-1].number < number {
		if len(r.lines) >= linesPerSlot*r.count+spareLines {
			r.dropStale()
		}
		r.lines = append(r.lines, line[S]{number, slot})
		return
	}
	i, found := r.search(number)
	if !found {
		r.lines = slices.Insert(r.lines, i, line[S]{})
	}
	r.lines[i], r.first = line[S]{number, slot}, min(r.first, i)
}

func (r *Roster[S]) dropStale() {
	kept := r.lines[:0]
	for _, l := range r.lines[r.first:] {
		if !r.isStale(l) {
			kept = append(kept, l)
		}
	}
	r.lines, r.first = kept, 0
}

// Remove undoes an Add.
func (r *Roster[S]) Remove(slot S) {
	r.numbers[slot] = 0
	r.count--
	for r.first < len(r.lines) && r.isStale(r.lines[r.first]) {
		r.first++
	}
}

// Find returns the slot with that number, or zero.
func (r *Roster[S]) Find(number uint64) S {
	if i, found := r.search(number); found && !r.isStale(r.lines[i]) {
		return r.lines[i].slot
	}
	return 0
}

// All yields the slots in order, a few at a time. The roster must not change meanwhile.
// The first batches are small, since many callers stop there.
func (r *Roster[S]) All() iter.Seq[[]S] {
	const maxBatch = 64
	return func(yield func([]S) bool) {
		var batch [maxBatch]S
		for lines, size := r.lines[r.first:], 1; len(lines) > 0; size = min(4*size, maxBatch) {
			count := 0
			for ; len(lines) > 0 && count < size; lines = lines[1:] {
				if !r.isStale(lines[0]) {
					batch[count], count = lines[0].slot, count+1
				}
			}
			if !yield(batch[:count]) {
				return
			}
		}
	}
}

// Len counts the slots.
func (r *Roster[S]) Len() int { return r.count }
