package ages

import (
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// endLostTime leaves out the second that has begun, since many senders' dates have no fraction.
func (a *Ages) EndLostTime() {
	earliestMS, _ := a.Clock().Range(a.state.NowMs)
	a.state.LostUntilMs = max(a.state.LostUntilMs, (earliestMS-a.Clock().Lead())/1000*1000)
	a.spareMinute()
}

// leastTickMS is a little less than a leader leaves between two ticks.
const leastTickMS, minuteMS = 90, 60_000

// spareMinute is for dates that have no seconds. No request of the lost time, even by a fast clock, has a minute
// that began when the fence had stood for longer than a date may be ahead.
func (a *Ages) spareMinute() {
	s := a.state
	s.SparedMinuteMs = 0
	if first := s.Fence.NextTick; first != 0 && s.LostUntilMs%minuteMS+a.AheadMS() < (int64(s.Ticks)-int64(first))*leastTickMS {
		s.SparedMinuteMs = s.LostUntilMs / minuteMS * minuteMS
	}
}

// mayHaveEnded goes by the date alone. A message that has waited looks just like one from a clock that is behind.
func (a *Ages) MayHaveEnded(tenant string, datedNS int64) bool {
	untilMS, sparedMS := a.LostUntilMS(tenant), a.state.SparedMinuteMs
	isSpared := sparedMS != 0 && datedNS == sparedMS*ondisk.NsPerMS && untilMS == a.state.LostUntilMs
	return datedNS < untilMS*ondisk.NsPerMS && !isSpared
}

// lostUntilMS covers the fences of the cells that the tenant has come from.
func (a *Ages) LostUntilMS(tenant string) int64 {
	tenancy := a.homes.Tenancy(tenant)
	if a.state.LostUntilMs <= tenancy.GetArrivedAfterLostMs() {
		return tenancy.GetLostUntilMs()
	}
	return max(a.state.LostUntilMs, tenancy.GetLostUntilMs())
}

// takeLostTime lets a tenant that arrives go by its pages alone. What this cell lost before then was not the tenant's.
func (a *Ages) TakeLostTime(tenant *wire.Tenancy, page *wire.Page) {
	tenant.LostUntilMs = max(tenant.LostUntilMs, min(page.LostUntilMs, a.state.NowMs))
	if arrives := page.Last && !page.Again; arrives {
		tenant.ArrivedAfterLostMs = a.state.LostUntilMs
	}
}

// keepLostTimePast follows a step back, after which right dates would otherwise be refused.
func (a *Ages) KeepLostTimePast() {
	a.state.LostUntilMs = min(a.state.LostUntilMs, a.state.NowMs)
	for _, tenant := range a.homes.All() {
		tenant.LostUntilMs = min(tenant.LostUntilMs, a.state.NowMs)
		tenant.ArrivedAfterLostMs = min(tenant.ArrivedAfterLostMs, a.state.NowMs)
	}
}
