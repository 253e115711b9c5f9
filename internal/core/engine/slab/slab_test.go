package slab

import "testing"

func TestValuesStayWhereTheyAreAsASlabGrows(t *testing.T) {
	s := New[uint32, uint32]()
	places := map[uint32]*uint32{}
	for range 5000 {
		slot := s.Take()
		*s.At(slot), places[slot] = slot, s.At(slot)
		if room := len(s.pages)*pageSlots + len(s.spare); room > s.Len()*5/4+pageSlots {
			t.Fatalf("%d values take the room of %d", s.Len(), room)
		}
	}
	for slot, place := range places {
		if s.At(slot) != place || *place != slot {
			t.Fatalf("slot %d has moved, or shares its place with %d", slot, *place)
		}
	}
	if len(places) != 5000 || places[0] != nil || *s.At(0) != 0 {
		t.Errorf("%d slots were given out, and slot zero has %d", len(places), *s.At(0))
	}
}

func TestTheSlotThatWasFreedLastIsTakenFirst(t *testing.T) {
	s := New[uint32, int]()
	a, b := s.Take(), s.Take()
	s.Free(a)
	s.Free(b)
	if s.Len() != 0 {
		t.Errorf("%d are taken", s.Len())
	}
	if got := [3]uint32{s.Take(), s.Take(), s.Take()}; got != [3]uint32{b, a, b + 1} {
		t.Errorf("it gave %v after %d and %d were freed", got, a, b)
	}
}
