package seats_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/seats"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAPassedOverPositionIsFreeInALaterReplayUntilItExpires(t *testing.T) {
	seating := &wire.Seating{}
	first := seats.Chart{Seating: seating, Fenced: 10, NowMS: 100}
	first.Push(13)
	first.End(20)
	later := seats.Chart{Seating: seating, Fenced: 30}
	for position, free := range map[uint64]bool{10: false, 11: true, 12: true, 13: false, 14: true, 20: true, 21: false, 31: true} {
		if later.IsFree("h1", "o1", position, false) != free {
			t.Errorf("position %d should be free: %t", position, free)
		}
	}
	if spare := later.Spare("h1", "o2"); spare != 20 || later.IsFree("h1", "o1", 20, false) || !later.IsKeptFor("h1", "o2", 20) {
		t.Errorf("the spare position %d is not kept for its task alone", spare)
	}
	if seats.Expire(seating, 100); later.WasPassedOver(11) {
		t.Error("a vacancy outlasts its retention")
	}
}
