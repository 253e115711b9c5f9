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

// All yields the slots in order. The roster must not change meanwhile. It calls expect with each
// but the first few, some time before it yields that one.
func (r *Roster[S]) All(expect func(S)) iter.Seq[S] {
	const linesAhead = 16
	return func(yield func(S) bool) {
		lines := r.lines[r.first:]
		for i, l := range lines {
			if i+linesAhead < len(lines) && !r.isStale(lines[i+linesAhead]) {
				expect(lines[i+linesAhead].slot)
			}
			if !r.isStale(l) && !yield(l.slot) {
				return
			}
		}
	}
}

// Len counts the slots.
func (r *Roster[S]) Len() int { return r.count }
