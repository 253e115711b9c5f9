package ages_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	minute  = 60_000
	hour    = 60 * minute
	day     = 24 * hour
	startMS = 1_800_000_000_000
	tenant  = "h1"
)

type cell struct {
	ages.Ages
	state *wire.EngineState
	homes homes.Homes
}

func newCell() *cell {
	settings := &wire.Settings{WindowMs: day, RetentionMs: 7 * day, AheadMs: 5 * minute, DeadlineMs: minute / 2}
	c := &cell{state: &wire.EngineState{NowMs: startMS, Settings: settings, Timekeeping: &wire.Timekeeping{}}, homes: homes.New("a", noEvents{}, nil)}
	c.Ages = ages.New(c.state, &c.homes)
	return c
}

// passUnmeasured moves the time on by a gap that no counters have measured.
func (c *cell) passUnmeasured(gapMS int64) {
	c.state.NowMs += gapMS
	k := c.state.Timekeeping
	k.Corrections = append(k.Corrections, &wire.Shelter{LengthMs: gapMS, ThroughMs: c.state.NowMs, Unmeasured: true})
}

func want(t *testing.T, what string, got, want int64) {
	t.Helper()
	if got != want {
		t.Errorf("%s is off by %d ms", what, got-want)
	}
}

func TestAGapHoldsBackTheWindowAndExpiryUntilWhatCameBeforeHasHadItsTime(t *testing.T) {
	c := newCell()
	c.passUnmeasured(20 * minute)
	c.state.NowMs += day - 1
	want(t, "the window's start", c.WindowStartMS(tenant), startMS-1)
	want(t, "the end of histories", c.OutlivedMS(tenant), startMS-1-minute/2)
	c.state.NowMs++
	want(t, "the lookback a day later", c.LookbackMS(tenant, day), 0)
	c.state.NowMs += 6*day - 1
	want(t, "the end of records", c.ExpiredMS(), startMS-1)
}

func TestAGapGoesWithAMoveAndLengthensOnlyThatTenantsWindow(t *testing.T) {
	source, destination := newCell(), newCell()
	if shelter := source.ShelterOf(tenant); shelter != nil {
		t.Errorf("a healthy cell sends %v", shelter)
	}
	source.passUnmeasured(20 * minute)
	destination.state.NowMs = source.state.NowMs
	destination.TakeShelter(&wire.Tenancy{Home: &wire.Home{Tenant: tenant}}, source.ShelterOf(tenant))
	want(t, "its window's start", destination.WindowStartMS(tenant), source.WindowStartMS(tenant))
	want(t, "another's lookback", destination.LookbackMS("h2", day), 0)
	want(t, "the end of records", destination.ExpiredMS(), source.ExpiredMS())
}

func TestALongerRetentionThatAMoveHasPromisedLastsUntilItsRecordsHaveHadIt(t *testing.T) {
	c := newCell()
	c.Honour(&wire.Retention{LengthMs: 30 * day, ThroughMs: startMS})
	c.state.NowMs += 30*day - 1
	want(t, "the retention", c.RetentionMS(), 30*day)
	c.state.NowMs++
	want(t, "the later retention", c.RetentionMS(), 7*day)
}

func TestAStepBackLowersTheForgottenDateOnlyByWhatItUndoes(t *testing.T) {
	for undoneMS, leadMS := range map[int64]int64{0: 30 * minute, 10 * minute: 20 * minute, hour: 0} {
		c := newCell()
		c.state.ForgottenCancelledMs, c.state.Timekeeping.SteppedMs = startMS+30*minute, -hour
		c.KeepCancellationsPast(undoneMS)
		want(t, "the forgotten date", c.ForgottenMS(tenant), startMS+leadMS)
	}
}

type noEvents struct{ homes.Work }

func (noEvents) Listed(*wire.Tenancy) {}
