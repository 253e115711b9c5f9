package pharmacy

import (
	"errors"
	"testing"
	"time"

	"larchfield.example/unidose/once"
)

func TestOnlyItsDateTellsANextDoseFromARebuiltOrderWhoseNumberItHas(t *testing.T) {
	admission := once.Admission{Latest: time.Unix(1_800_000_000, 0), Skew: time.Hour}
	for later, want := range map[time.Duration]error{-time.Minute: once.ErrTaken, time.Minute: once.ErrCannotTell, 8 * time.Hour: nil} {
		next := order{orderedAtNS: admission.Latest.Add(later).UnixNano()}
		if err := refuseRenumbered("f", order{rebuilt: true}, next, admission); !errors.Is(err, want) {
			t.Errorf("one that is %v later got %v", later, err)
		}
	}
}
