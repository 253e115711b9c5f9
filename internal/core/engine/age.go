package engine

import (
	"cmp"

	"larchfield.example/unidose/internal/core/celltime"
	"larchfield.example/unidose/internal/core/wire"
)

// A date's age is not always a plain subtraction: see the shelters of package celltime.

// before returns the latest of a tenant's dates that was surely durationMS old when the time was atMS.
// The tenant "" stands for those that have never moved.
func (e *Engine) before(tenant string, atMS, durationMS int64) int64 {
	thenMS := e.clock().Before(atMS, durationMS)
	if moved := e.tenancy(tenant); moved.GetShelter() != nil {
		return min(thenMS, e.clock().BeforeArrival(atMS, durationMS, moved.Shelter, moved.ShelteredAtMs))
	}
	return thenMS
}

// WindowStartMS is the latest admission whose entries no longer count in a tenant's histories.
func (e *Engine) WindowStartMS(tenant string) int64 {
	return e.before(tenant, e.state.NowMs, e.state.Settings.GetWindowMs())
}

// lookbackMS is how much further back than a plain one a tenant's window of that length begins.
func (e *Engine) lookbackMS(tenant string, windowMS int64) int64 {
	return e.state.NowMs - windowMS - e.before(tenant, e.state.NowMs, windowMS)
}

// windowStartMS is where the window began when the task was admitted. A shelter that has gone since still counts.
func (t liveTask) windowStartMS(windowMS int64) int64 {
	return min(t.AdmittedMs-windowMS-t.LookbackMs, t.engine.before(t.tenantName(), t.AdmittedMs, windowMS))
}

// windowMS is the window by which the task reads its histories.
func (t liveTask) windowMS() int64 {
	return cmp.Or(t.rare().WindowMs, t.engine.state.Settings.GetWindowMs())
}

// pinWindowStart returns where a read of a history begins. From library 2 the task's first read settles that, whatever shelters come later.
func (t liveTask) pinWindowStart() (startMS int64) {
	windowMS := t.windowMS()
	if !t.engine.hasLibrary(2) {
		return t.windowStartMS(windowMS)
	}
	if !t.hasRead() {
		t.LookbackMs = t.AdmittedMs - windowMS - t.windowStartMS(windowMS)
	}
	return t.AdmittedMs - windowMS - t.LookbackMs
}

// pinWindows comes before a change of the window, so that no task is judged by two.
func (e *Engine) pinWindows() {
	for task := range e.allTasks() {
		if task.HoldsClaims && task.hasRead() {
			task.ownRare().WindowMs = task.windowMS()
		}
	}
}

// outlivedMS is the latest admission whose entries no task of a tenant can find recent any more, if it
// can both run and still fail. Every such task was admitted within one deadline.
func (e *Engine) outlivedMS(tenant string) int64 {
	return e.before(tenant, e.state.NowMs, e.state.Settings.GetDeadlineMs()+e.keptWindowMS())
}

// expiredMS is the latest that a record can have ended and be past its retention. Records expire in
// the order of their slots, so a shelter that any tenant has brought holds all of them back.
func (e *Engine) expiredMS() int64 {
	clock, retentionMS := e.clock(), e.retentionMS()
	return min(clock.Before(e.state.NowMs, retentionMS), clock.BeforeArrival(e.state.NowMs, retentionMS, clock.Brought, 0))
}

// shelterOf returns what a tenant's dates need in another cell, or nil if they are as old as they look.
func (e *Engine) shelterOf(tenant string) *wire.Shelter {
	lengthMS := e.lookbackMS(tenant, e.keptWindowMS())
	if lengthMS == 0 {
		return nil
	}
	return &wire.Shelter{LengthMs: lengthMS, ThroughMs: max(e.clock().LastSheltered(), e.tenancy(tenant).GetShelter().GetThroughMs())}
}

// takeShelter keeps the one that a page of a move has brought.
func (e *Engine) takeShelter(tenant *wire.Tenancy, brought *wire.Shelter) {
	if brought.GetLengthMs() <= 0 {
		return
	}
	brought = &wire.Shelter{LengthMs: min(brought.LengthMs, maxSettingMS), ThroughMs: brought.ThroughMs}
	if tenant.Shelter.GetThroughMs() <= e.outlivedMS("") {
		tenant.Shelter = nil
	}
	tenant.Shelter, tenant.ShelteredAtMs = celltime.Cover(tenant.Shelter, brought), e.state.NowMs
	e.state.Timekeeping.Brought = celltime.Cover(e.state.Timekeeping.Brought, brought)
	e.keep(tenant)
}
