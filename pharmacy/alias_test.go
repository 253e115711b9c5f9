package pharmacy

import (
	"errors"
	"testing"
	"time"

	"larchfield.example/unidose/once"
)

func TestOnlyADoseThatMayLeaveUnderAnAliasWouldBeDoubled(t *testing.T) {
	admitted, terms := time.Unix(1_800_000_000, 0), &once.Terms{Ahead: 5 * time.Minute, Skew: time.Hour}
	for _, c := range []struct {
		state, reason string
		incidents     int
		later         time.Duration
		doubles       bool
		err           error
	}{
		{state: Dispensed, later: time.Minute, doubles: true},
		{state: Dispensed, later: time.Hour, doubles: true, err: once.ErrCannotTell},
		{state: Dispensed, later: 8 * time.Hour},
		{state: Failed},
		{state: Failed, incidents: 1, doubles: true},
		{state: Rejected, reason: "final"},
		{state: Rejected, reason: App.Overridable[0], doubles: true},
	} {
		held := &once.Record[order]{Request: order{rebuilt: true}, AdmittedAt: admitted, State: c.state, Reason: c.reason, Incidents: c.incidents}
		doubles, err := wouldDouble(held, order{orderedAtNS: admitted.Add(c.later).UnixNano()}, terms)
		if doubles != c.doubles || !errors.Is(err, c.err) {
			t.Errorf("%+v got %t and %v", c, doubles, err)
		}
	}
}
