package homes_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
)

type work struct {
	homes.Work
	inFlight int
	inDoubt  uint64
}

func (w *work) InFlight(string) int   { return w.inFlight }
func (w *work) InDoubt(string) uint64 { return w.inDoubt }
func (*work) Place(string) uint64     { return 0 }
func (*work) Listed(*wire.Tenancy)    {}
func (*work) Left(string)             {}

var move = &wire.Move{Tenant: "h1", Version: 1, From: "a", To: "b", Stage: wire.Move_COPIED}

func TestATenantIsHandedOverOnlyOnceItIsFrozenAndDrained(t *testing.T) {
	w := &work{inFlight: 1, inDoubt: 1}
	h := homes.New("a", w, nil)
	if h.Freeze(move, 0) || !h.Offer(move) || h.Freeze(move, 0) {
		t.Fatal("it was frozen before its offer, or with a doubt")
	}
	if w.inDoubt = 0; !h.Freeze(move, 0) || h.HandOver(move) {
		t.Fatal("it was not frozen, or was handed over with a task in flight")
	}
	if w.inFlight = 0; !h.HandOver(move) || h.Owner("h1") != "b" || h.Undo(move) {
		t.Errorf("its owner is %s, or the hand-over was undone", h.Owner("h1"))
	}
}

func TestAMoveThatHoldsItsTenantTooLongIsUndoneForGood(t *testing.T) {
	h := homes.New("a", &work{}, nil)
	h.Offer(move)
	h.Freeze(move, 10)
	if h.Thaw(59); h.Stage("h1") != wire.Move_FROZEN {
		t.Fatal("it was thawed early")
	}
	if h.Thaw(60); h.HandOver(move) || h.Offer(move) || !h.Owns("h1") || h.Moves("h1") != 1 {
		t.Errorf("its tenancy is %v", h.Tenancy("h1"))
	}
}
