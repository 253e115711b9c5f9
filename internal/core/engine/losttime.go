package engine

import "larchfield.example/unidose/internal/core/wire"

// No action log shows a cancellation, or a task that failed or was rejected before it acted. Its sender was
// told that it would never take effect. So once a fence is lifted, a new request that is dated before then
// is refused: it may be one of those.

// MayHaveEnded is the Why of such a refusal, which is TooOld.
const MayHaveEnded = "may_have_ended"

// endLostTime leaves out the second that has begun, since many senders' dates have no fraction.
func (e *Engine) endLostTime() {
	earliestMS, _ := e.clock().Range(e.state.NowMs)
	e.state.LostUntilMs = max(e.state.LostUntilMs, (earliestMS-e.clock().Lead())/1000*1000)
	e.spareMinute()
}

// leastTickMS is a little less than a leader leaves between two ticks.
const leastTickMS, minuteMS = 90, 60_000

// spareMinute is for dates that have no seconds. No request of the lost time, even by a fast clock, has a minute
// that began when the fence had stood for longer than a date may be ahead.
func (e *Engine) spareMinute() {
	s := e.state
	s.SparedMinuteMs = 0
	if first := s.Fence.NextTick; first != 0 && s.LostUntilMs%minuteMS+e.aheadMS() < (int64(s.Ticks)-int64(first))*leastTickMS {
		s.SparedMinuteMs = s.LostUntilMs / minuteMS * minuteMS
	}
}

// mayHaveEnded goes by the date alone. A message that has waited looks just like one from a clock that is behind.
func (e *Engine) mayHaveEnded(tenant string, datedNS int64) bool {
	untilMS, sparedMS := e.lostUntilMS(tenant), e.state.SparedMinuteMs
	isSpared := sparedMS != 0 && datedNS == sparedMS*nsPerMS && untilMS == e.state.LostUntilMs
	return datedNS < untilMS*nsPerMS && !isSpared
}

// lostUntilMS covers the fences of the cells that the tenant has come from.
func (e *Engine) lostUntilMS(tenant string) int64 {
	tenancy := e.tenancy(tenant)
	if e.state.LostUntilMs <= tenancy.GetArrivedAfterLostMs() {
		return tenancy.GetLostUntilMs()
	}
	return max(e.state.LostUntilMs, tenancy.GetLostUntilMs())
}

// takeLostTime lets a tenant that arrives go by its pages alone. What this cell lost before then was not the tenant's.
func (e *Engine) takeLostTime(tenant *wire.Tenancy, page *wire.Page) {
	tenant.LostUntilMs = max(tenant.LostUntilMs, min(page.LostUntilMs, e.state.NowMs))
	if arrives := page.Last && !page.Again; arrives && e.hasLibrary(2) {
		tenant.ArrivedAfterLostMs = e.state.LostUntilMs
	}
}

// keepLostTimePast follows a step back, after which right dates would otherwise be refused.
func (e *Engine) keepLostTimePast() {
	e.state.LostUntilMs = min(e.state.LostUntilMs, e.state.NowMs)
	for _, tenant := range e.state.Tenants {
		tenant.LostUntilMs = min(tenant.LostUntilMs, e.state.NowMs)
		tenant.ArrivedAfterLostMs = min(tenant.ArrivedAfterLostMs, e.state.NowMs)
	}
}
