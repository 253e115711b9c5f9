package records

import (
	"math"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A restored cell fills again the slots that its lost history had filled, and an archive may have read
// past those. So exports give each slot a number, and the numbers leap whenever a fence is lifted.
// Whoever asks after a number that was leapt over goes on from the last slot that both histories share.

// SlotNumbers are the leaps, in their order. With none, a slot is its own number.
type SlotNumbers []*wire.SlotLeap

// SkipSlots goes by the time in microseconds. No history fills slots as fast, so
// the leap also passes the numbers of an earlier restore from the same backup.
func (s *Store) SkipSlots(after uint64) {
	number := max(uint64(s.now.MS())*1000, s.SlotNumbers().Number(s.table.Records.Last()))
	earlier := slices.DeleteFunc(slices.Clone(*s.slotLeaps), func(leap *wire.SlotLeap) bool { return leap.After >= after })
	*s.slotLeaps = append(earlier, &wire.SlotLeap{After: after, Number: number})
}

// SlotNumbers returns a value that is never changed.
func (s *Store) SlotNumbers() SlotNumbers { return *s.slotLeaps }

// Number returns that of a slot.
func (n SlotNumbers) Number(slot uint64) uint64 {
	for _, leap := range slices.Backward(n) {
		if slot > leap.After {
			return leap.Number + slot - leap.After
		}
	}
	return slot
}

// Slot returns the last one whose number is no higher.
func (n SlotNumbers) Slot(number uint64) uint64 {
	highest := uint64(math.MaxUint64)
	for _, leap := range slices.Backward(n) {
		if number > leap.Number {
			return min(highest, leap.After+number-leap.Number)
		}
		highest = leap.After
	}
	return min(highest, number)
}
