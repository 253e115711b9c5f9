package ages

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// retentionMS is how long things are kept just now. A shorter retention must not destroy
// what was written before it. Things expire in the order that they were written, so it
// waits until all of that has had its time.
func (a *Ages) RetentionMS() int64 {
	if a.hasTimeLeft(*a.formerRetentionMs, *a.shortenedAtMs) {
		return max(*a.formerRetentionMs, a.now.Settings().GetRetentionMs())
	}
	return a.now.Settings().GetRetentionMs()
}

func (a *Ages) hasTimeLeft(retentionMS, writtenMS int64) bool {
	return a.Clock().Before(a.now.MS(), retentionMS) < writtenMS
}

// retentionsFor returns what the destination of a move must keep to.
func (a *Ages) RetentionsFor(move *wire.Move) []*wire.Retention {
	if move.ShortensRetention {
		return nil
	}
	return []*wire.Retention{
		{LengthMs: a.now.Settings().GetRetentionMs(), ThroughMs: a.now.MS()},
		{LengthMs: *a.formerRetentionMs, ThroughMs: *a.shortenedAtMs},
	}
}

// honour takes another cell's longer retention as one that this cell has had, and shortened.
func (a *Ages) Honour(promised *wire.Retention) {
	lengthMS := min(promised.LengthMs, MaxSettingMS)
	if lengthMS <= a.now.Settings().GetRetentionMs() || !a.hasTimeLeft(lengthMS, promised.ThroughMs) {
		return
	}
	if !a.hasTimeLeft(*a.formerRetentionMs, *a.shortenedAtMs) {
		*a.formerRetentionMs, *a.shortenedAtMs = 0, 0
	}
	*a.formerRetentionMs, *a.shortenedAtMs = max(*a.formerRetentionMs, lengthMS), max(*a.shortenedAtMs, promised.ThroughMs)
}

// isExpiring is false while a restored cell's retention may be out of date, until the replay that checks it has begun.
func (a *Ages) IsExpiring() bool {
	awaitsReplay := a.now.IsFenced() && a.now.Replay().GetRun() == 0
	return !a.now.InRollCall() && !awaitsReplay
}

// lapsedMS is the latest that a copy can be kept from and count as gone, though its slot has yet to expire.
func (a *Ages) LapsedMS() int64 {
	if !a.IsExpiring() {
		return math.MinInt64
	}
	return a.ExpiredMS()
}

// keepCancellationsPast follows a step. Whatever date the cell gave those that it has forgotten, none came later than now.
// The part of a step back that has undone an unmeasured gap is not in doubt.
func (a *Ages) KeepCancellationsPast(undoneMS int64) {
	_, latestMS := a.Clock().Range(a.now.MS())
	forgottenMS := *a.forgottenCancelledMs
	*a.forgottenCancelledMs = min(forgottenMS, latestMS, max(a.now.MS(), forgottenMS-undoneMS))
}

// forgottenMS is the latest date of any request of the tenant whose record may be gone.
func (a *Ages) ForgottenMS(tenant string) int64 {
	return max(*a.forgottenMs, *a.forgottenCancelledMs, a.homes.Tenancy(tenant).GetForgottenMs())
}

// passedOverMS is the same for the requests that a replay left without a record. It is kept apart because
// it is only a bound, and says nothing of whether a line with no time may be of an expired task.
func (a *Ages) PassedOverMS(tenant string) int64 {
	return max(*a.passedOverMs, a.homes.Tenancy(tenant).GetPassedOverMs())
}

// FormerlyAgreed returns the texts by which a record may have been named, the latest last. They must not be changed.
func (a *Ages) FormerlyAgreed() []*wire.FormerlyAgreed {
	former := *a.formerlyAgreed
	for len(former) > 0 && former[0].UntilMs+a.now.Settings().GetDeadlineMs() < a.ExpiredMS() {
		former = former[1:]
	}
	return former
}

// changeAgreed is for settings that are about to be the cell's. They never give a cell its first text.
func (a *Ages) ChangeAgreed(settings *wire.Settings) {
	agreed := a.now.Settings().GetAgreed()
	if agreed == "" || settings.Agreed == "" {
		settings.Agreed = agreed
	}
	if settings.Agreed != agreed {
		*a.formerlyAgreed = append(slices.Clone(a.FormerlyAgreed()), a.replacedNow(agreed))
	}
}

// textsThatNamed returns all by which a tenant's records may have been named here, for the cell that it moves to.
func (a *Ages) TextsThatNamed() []*wire.FormerlyAgreed {
	agreed := a.now.Settings().GetAgreed()
	if agreed == "" {
		return nil
	}
	return append(slices.Clone(a.FormerlyAgreed()), a.replacedNow(agreed))
}

// adoptFormerlyAgreed takes another cell's text as one that this cell has had, and replaced.
func (a *Ages) AdoptFormerlyAgreed(given *wire.FormerlyAgreed) {
	if given.Text == a.now.Settings().GetAgreed() {
		return
	}
	adopted := &wire.FormerlyAgreed{Text: strings.Clone(given.Text), UntilMs: min(given.UntilMs, a.now.MS()), LatestDateMs: given.LatestDateMs}
	var former []*wire.FormerlyAgreed
	for _, own := range a.FormerlyAgreed() {
		if own.Text == adopted.Text {
			adopted.UntilMs = max(adopted.UntilMs, own.UntilMs)
			adopted.LatestDateMs = max(adopted.LatestDateMs, own.LatestDateMs)
		} else {
			former = append(former, own)
		}
	}
	*a.formerlyAgreed = append(former, adopted)
	slices.SortStableFunc(*a.formerlyAgreed, func(a, b *wire.FormerlyAgreed) int { return cmp.Compare(a.UntilMs, b.UntilMs) })
}

func (a *Ages) replacedNow(agreed string) *wire.FormerlyAgreed {
	_, latestMS := a.Clock().Range(a.now.MS())
	return &wire.FormerlyAgreed{Text: agreed, UntilMs: a.now.MS(), LatestDateMs: latestMS + a.now.Settings().GetAheadMs()}
}

// IsFromBeforeAChange reports whether a request of that date may have been read by a text that has been replaced.
func (a *Ages) IsFromBeforeAChange(datedNS int64) bool {
	return slices.ContainsFunc(*a.formerlyAgreed, func(former *wire.FormerlyAgreed) bool { return datedNS/ondisk.NsPerMS <= former.LatestDateMs })
}

// MayBeForgotten reports whether a task of that date may have run, and have no record.
func (a *Ages) MayBeForgotten(tenant string, datedNS int64) bool {
	return datedNS/ondisk.NsPerMS <= max(a.ExpiredMS(), a.ForgottenMS(tenant), a.PassedOverMS(tenant))
}

// MayRepeatFact reports whether a fact of that date, or of none, may have been recorded, and then forgotten or lost.
func (a *Ages) MayRepeatFact(tenant string, undated bool, datedNS int64) bool {
	forgottenMS := max(a.ForgottenMS(tenant), a.PassedOverMS(tenant), a.LostUntilMS(tenant))
	return forgottenMS != 0 && (undated || datedNS <= forgottenMS*ondisk.NsPerMS)
}

// AllFormerlyAgreed has even those that FormerlyAgreed leaves out, and that the next change will drop.
func (a *Ages) AllFormerlyAgreed() []*wire.FormerlyAgreed { return *a.formerlyAgreed }

// Forget raises the dates up to which a request is too old, so that none of the cohort's can be admitted again.
func (a *Ages) Forget(cohort *wire.Cohort) {
	*a.forgottenMs = max(*a.forgottenMs, cohort.DateMs)
	*a.forgottenCancelledMs = max(*a.forgottenCancelledMs, cohort.CancelledDateMs)
	for _, date := range cohort.Foreign {
		forgottenMS := a.forgottenMs
		if tenant := a.homes.Tenancy(date.Tenant); tenant != nil {
			forgottenMS = &tenant.ForgottenMs // Another cell's date gets no other tenant refused.
		}
		*forgottenMS = max(*forgottenMS, date.DateMs)
	}
}

// NoteShortening comes just before the settings get a shorter retention.
func (a *Ages) NoteShortening() { *a.shortenedAtMs, *a.formerRetentionMs = a.now.MS(), a.RetentionMS() }
