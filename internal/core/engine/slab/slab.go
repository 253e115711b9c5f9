// Package slab keeps many values of one type in a few large blocks, and names each by a small number. Values
// that name each other in that way need no pointers, so the garbage collector never looks at them.
package slab

import "math/bits"

// Slab has values that never move. It grows by at most a quarter at a time, and does not shrink.
//
// Slot zero stands for none. It is never taken, so its value stays zero. Which slots are
// taken depends on the slab's past, so their numbers must decide nothing.
type Slab[S ~uint32, T any] struct {
	blocks [][]T
	// last is the highest slot that has ever been taken.
	last S
	free []S
}

// New returns an empty slab.
func New[S ~uint32, T any]() Slab[S, T] { return Slab[S, T]{blocks: [][]T{make([]T, 1)}} }

// locate finds a slot's block by its three leading bits, so four blocks have each size.
func locate(slot uint32) (block, sizeBits uint32) {
	sizeBits = uint32(bits.Len32(slot>>3)) & 31
	return 4*sizeBits + slot>>sizeBits, sizeBits
}

// At returns the value in a slot.
func (s *Slab[S, T]) At(slot S) *T {
	block, sizeBits := locate(uint32(slot))
	return &s.blocks[block][slot&(1<<sizeBits-1)]
}

// Take returns a slot, whose value is as it was left. It prefers the one that was freed last, which may
// still be in the processor's cache.
func (s *Slab[S, T]) Take() (slot S) {
	if last := len(s.free) - 1; last >= 0 {
		slot, s.free = s.free[last], s.free[:last]
		return slot
	}
	s.last++
	if block, sizeBits := locate(uint32(s.last)); int(block) == len(s.blocks) {
		s.blocks = append(s.blocks, make([]T, 1<<sizeBits))
	}
	return s.last
}

// Free gives back a slot that was taken.
func (s *Slab[S, T]) Free(slot S) { s.free = append(s.free, slot) }

// Upcoming returns the value of the freed slot that Take would give after that many others, or else that of slot zero.
func (s *Slab[S, T]) Upcoming(after int) *T {
	if after >= len(s.free) {
		return s.At(0)
	}
	return s.At(s.free[len(s.free)-1-after])
}

// Len counts the slots that are taken.
func (s *Slab[S, T]) Len() int { return int(s.last) - len(s.free) }
