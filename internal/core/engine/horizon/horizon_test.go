package horizon_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/horizon"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAFenceStandsUntilNoLostRequestCouldPassForNew(t *testing.T) {
	state := &wire.EngineState{NowMs: 1_000_000, Timekeeping: &wire.Timekeeping{State: wire.Timekeeping_BY_WALLS}, Settings: &wire.Settings{RetentionMs: 1000, AheadMs: 60_000}, Lineage: &wire.Lineage{}}
	a := ages.New(state, new(homes.New("a", nil, nil)))
	watch := horizon.NewWatch(state, &a)
	if watch.Keep(); watch.Told() != nil {
		t.Fatal("a cell with no fence has a horizon")
	}
	state.Fence = &wire.Fence{}
	watch.Keep()
	pass := func(ms int64) error {
		watch.CountTime(state.NowMs + ms)
		state.NowMs += ms
		return horizon.Check(watch.Told(), 0)
	}
	if pass(3_600_000) == nil || pass(70_999) == nil || pass(1) != nil {
		t.Fatal("it should pass 71 s after the tick that brings the backup's time up")
	}
	if watch.Renew(&wire.Testimony{Point: &wire.Point{AtMs: 1}}); pass(0) != nil {
		t.Error("old evidence begins the wait again")
	}
	if watch.Renew(&wire.Testimony{Point: &wire.Point{AtMs: state.NowMs}}); pass(0) == nil {
		t.Error("a lost history that went on does not begin the wait again")
	}
}
