package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func (v vendor) hold(id uint64, hold *wire.HoldCalls) engine.Refusal {
	return v.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: id, Kind: &wire.Act_HoldCalls{HoldCalls: hold}}}}).Refusal
}

func TestAHeldSystemGetsNoCallOrRedeliveryUntilItIsReleased(t *testing.T) {
	v := callOut(t, "cabinet", keyed())
	for id := range uint64(3) {
		v.hold(id+1, &wire.HoldCalls{System: "cabinet"})
		v.votesOver(engine.HoldTicks/2, 100*time.Millisecond)
	}
	v.Place(v.Order("second", "bob", "other"), et.Free)
	v.WantSent("cabinet")
	v.hold(4, &wire.HoldCalls{System: "cabinet", Release: true})
	v.sendsAfter(100*time.Millisecond, "second", "redeliver first")
	if refusal := v.hold(5, &wire.HoldCalls{System: "cupboard"}); refusal != engine.Declined || v.ActCount() != 2 {
		t.Errorf("an unknown system met the refusal %d, and %d acts were kept", refusal, v.ActCount())
	}
}

func TestAHoldThatIsNotRenewedLapses(t *testing.T) {
	v := vendor{et.New(t), t, "cabinet"}
	v.hold(1, &wire.HoldCalls{System: "cabinet"})
	v.Place(v.Order("first", "ann", "aspirin"), et.Free)
	v.votesOver(engine.HoldTicks-2, 100*time.Millisecond)
	v.sendsAfter(100 * time.Millisecond)
	v.sendsAfter(100*time.Millisecond, "first")
}

func TestTheEndOfAHoldLeavesAMarkForTheShims(t *testing.T) {
	v := vendor{et.New(t), t, "cabinet"}
	v.hold(1, &wire.HoldCalls{System: "cabinet"})
	v.hold(2, &wire.HoldCalls{System: "cabinet", Release: true})
	v.reopen(nil)
	released := v.Epoch("cabinet").ReleasedMs
	v.hold(3, &wire.HoldCalls{System: "cabinet"})
	v.votesOver(engine.HoldTicks, 100*time.Millisecond)
	if lapsed := v.Epoch("cabinet").ReleasedMs; released == 0 || lapsed <= released {
		t.Errorf("the mark is %d after a release, and %d after a lapse", released, lapsed)
	}
}
