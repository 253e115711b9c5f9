// Package ages says how old a date is, and how long things are kept.
package ages

import (
	"larchfield.example/unidose/internal/core/celltime"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

// before returns the latest of a tenant's dates that was surely durationMS old when the time was atMS.
// The tenant "" stands for those that have never moved.
func (a *Ages) Before(tenant string, atMS, durationMS int64) int64 {
	thenMS := a.Clock().Before(atMS, durationMS)
	if moved := a.homes.Tenancy(tenant); moved.GetShelter() != nil {
		return min(thenMS, a.Clock().BeforeArrival(atMS, durationMS, moved.Shelter, moved.ShelteredAtMs))
	}
	return thenMS
}

// WindowStartMS is the latest admission whose entries no longer count in a tenant's histories.
func (a *Ages) WindowStartMS(tenant string) int64 {
	return a.Before(tenant, a.now.MS(), a.now.Settings().GetWindowMs())
}

// lookbackMS is how much further back than a plain one a tenant's window of that length begins.
func (a *Ages) LookbackMS(tenant string, windowMS int64) int64 {
	return a.now.MS() - windowMS - a.Before(tenant, a.now.MS(), windowMS)
}

// outlivedMS is the latest admission whose entries no task of a tenant can find recent any more, if it
// can both run and still fail. Every such task was admitted within one deadline.
func (a *Ages) OutlivedMS(tenant string) int64 {
	return a.Before(tenant, a.now.MS(), a.now.Settings().GetDeadlineMs()+a.KeptWindowMS())
}

// expiredMS is the latest that a record can have ended and be past its retention. Records expire in
// the order of their slots, so a shelter that any tenant has brought holds all of them back.
func (a *Ages) ExpiredMS() int64 {
	clock, retentionMS := a.Clock(), a.RetentionMS()
	return min(clock.Before(a.now.MS(), retentionMS), clock.BeforeArrival(a.now.MS(), retentionMS, clock.Brought, 0))
}

// shelterOf returns what a tenant's dates need in another cell, or nil if they are as old as they look.
func (a *Ages) ShelterOf(tenant string) *wire.Shelter {
	lengthMS := a.LookbackMS(tenant, a.KeptWindowMS())
	if lengthMS == 0 {
		return nil
	}
	return &wire.Shelter{LengthMs: lengthMS, ThroughMs: max(a.Clock().LastSheltered(), a.homes.Tenancy(tenant).GetShelter().GetThroughMs())}
}

// takeShelter keeps the one that a page of a move has brought.
func (a *Ages) TakeShelter(tenant *wire.Tenancy, brought *wire.Shelter) {
	if brought.GetLengthMs() <= 0 {
		return
	}
	brought = &wire.Shelter{LengthMs: min(brought.LengthMs, MaxSettingMS), ThroughMs: brought.ThroughMs}
	if tenant.Shelter.GetThroughMs() <= a.OutlivedMS("") {
		tenant.Shelter = nil
	}
	tenant.Shelter, tenant.ShelteredAtMs = celltime.Cover(tenant.Shelter, brought), a.now.MS()
	a.Clock().Brought = celltime.Cover(a.Clock().Brought, brought)
	a.homes.Keep(tenant)
}

// Ages answers every question of how old a date is, and of how long things are kept.
type Ages struct {
	now   present.Cell
	homes *homes.Homes

	// These are its part of the saved state, and mean what they do there.
	timekeeping                                      **wire.Timekeeping
	forgottenMs, forgottenCancelledMs, passedOverMs  *int64
	lostUntilMs, sparedMinuteMs                      *int64
	widestWindowMs, shortenedAtMs, formerRetentionMs *int64
	formerlyAgreed                                   *[]*wire.FormerlyAgreed
}

// New keeps only its own part of the state.
func New(s *wire.EngineState, h *homes.Homes) Ages {
	return Ages{
		now: present.Of(s), homes: h, timekeeping: &s.Timekeeping,
		forgottenMs: &s.ForgottenMs, forgottenCancelledMs: &s.ForgottenCancelledMs, passedOverMs: &s.PassedOverMs,
		lostUntilMs: &s.LostUntilMs, sparedMinuteMs: &s.SparedMinuteMs, formerlyAgreed: &s.FormerlyAgreed,
		widestWindowMs: &s.WidestWindowMs, shortenedAtMs: &s.ShortenedAtMs, formerRetentionMs: &s.FormerRetentionMs,
	}
}

func (a *Ages) Clock() celltime.Clock {
	return celltime.Clock{Timekeeping: *a.timekeeping}
}

// maxSettingMS is a hundred years, which keeps every sum of times from overflowing.
const MaxSettingMS = 100 * 366 * 24 * 3_600_000

// keptWindowMS is how long histories keep their entries. A window that was narrowed by
// mistake may be put back, and must then find them all. But a history must go with its
// last record, so it can't be kept for longer than retention allows.
func (a *Ages) KeptWindowMS() int64 {
	s := a.now.Settings()
	return max(s.GetWindowMs(), min(*a.widestWindowMs, a.RetentionMS()-s.GetDeadlineMs()))
}

// maxSkewMS is how far an outside system's clock is taken to be from the cell's time at most.
const MaxSkewMS = 3_600_000

// skewMS stays within what the retention has to spare, so no line that still counts is overlooked.
func (a *Ages) SkewMS() int64 {
	s := a.now.Settings()
	return min(MaxSkewMS, (s.GetRetentionMs()-s.GetWindowMs()-s.GetAheadMs())/2)
}

// Horizon returns how long a task's id stays taken at least, and the latest time at which a
// task can have ended and be past its retention. Both are by an outside system's clock.
func (a *Ages) Horizon() (takenMS, expiredMS int64) {
	return a.now.Settings().GetRetentionMs() - a.SkewMS(), a.ExpiredMS()
}

func (a *Ages) AheadMS() int64 { return a.now.Settings().GetAheadMs() + maxLagMS }

// maxLagMS is how far a task's time of admission may be from the true time.
const maxLagMS = 5000

// NoteWindow is for one that entries may have been kept by, here or in the cell that they come from.
func (a *Ages) NoteWindow(windowMS int64) { *a.widestWindowMs = max(*a.widestWindowMs, windowMS) }
