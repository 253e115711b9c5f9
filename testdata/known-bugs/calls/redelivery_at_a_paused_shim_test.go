// Copy to: internal/front/service

package service_test

import (
	"errors"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/pharmacy"
)

// The shim has only just given the redelivery to its connector, which may wait for a token. In the control it was not paused first.
func TestACancellationIsNotConfirmedJustAsAPausedShimTakesUpARedelivery(t *testing.T) {
	for name, pausedTicks := range map[string]int{"control": 0, "paused": 12} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			keyed := &wire.OpenEpoch{System: "cabinet", Number: 2, Nonce: 2, Abilities: &wire.Abilities{KeyKeptMs: time.Hour.Milliseconds()}}
			c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: keyed}})
			c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
			for len(c.Epoch("cabinet").Stream()) < 2 {
				c.Tick(100 * time.Millisecond)
			}
			front, grant := service.New(pharmacy.Definition, stillCell{cell: c}), adminGrant(t, t.TempDir(), "rph")
			if _, err := front.Cancel(t.Context(), grant, et.Hospital, "o1", "a test", 0); !errors.Is(err, service.ErrUnavailable) {
				t.Skipf("the cancellation did not wait at first: %v", err)
			}
			for range pausedTicks {
				c.Tick(100 * time.Millisecond)
			}
			c.WantSent("cabinet", "o1", "redeliver o1")
			if stored, err := front.Cancel(t.Context(), grant, et.Hospital, "o1", "a test", 0); !errors.Is(err, service.ErrUnavailable) {
				t.Errorf("while the shim may wait for a token it gave %+v, with error %v", stored, err)
			}
		})
	}
}
