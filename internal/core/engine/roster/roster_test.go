package roster

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestARosterIsASortedMapThatStaysSmall(t *testing.T) {
	const slots = 30
	random, model, numbers := rand.New(rand.NewPCG(1, 2)), map[uint64]uint32{1: slots + 1}, map[uint32]uint64{}
	var r Roster[uint32]
	r.Add(1, slots+1) // The oldest stays for good.
	for next := uint64(300); next < 20_000; next++ {
		slot, number := 1+random.Uint32N(slots), next
		if random.IntN(10) == 0 {
			number -= random.Uint64N(290)
		}
		if numbers[slot] != 0 {
			r.Remove(slot)
			delete(model, numbers[slot])
			delete(numbers, slot)
		} else if model[number] == 0 {
			r.Add(number, slot)
			model[number], numbers[slot] = slot, number
		}
		if next == 10_000 {
			r.Remove(slots + 1)
			delete(model, 1)
		}
		var got, want []uint32
		for _, number := range slices.Sorted(maps.Keys(model)) {
			want = append(want, model[number])
		}
		for some := range r.All() {
			got = append(got, some...)
		}
		if !slices.Equal(got, want) || r.Len() != len(want) {
			t.Fatalf("at %d it has %v, and should have %v", next, got, want)
		}
		if sought := next - random.Uint64N(100); r.Find(sought) != model[sought] {
			t.Fatalf("at %d it finds %d in slot %d, and not in %d", next, sought, r.Find(sought), model[sought])
		}
	}
	if len(r.lines) > 2*(linesPerSlot*slots+spareLines) {
		t.Errorf("it keeps %d lines for %d slots", len(r.lines), r.Len())
	}
}
