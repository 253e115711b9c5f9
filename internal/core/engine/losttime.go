package engine

// No action log shows a cancellation, or a task that failed or was rejected before it acted. Its sender was
// told that it would never take effect. So once a fence is lifted, a new request that is dated before then
// is refused: it may be one of those.

// MayHaveEnded is the Why of such a refusal, which is TooOld.
const MayHaveEnded = "may_have_ended"

// endLostTime leaves out the second that has begun, since many senders' dates have no fraction.
func (e *Engine) endLostTime() {
	earliestMS, _ := e.clock().Range(e.state.NowMs)
	e.state.LostUntilMs = max(e.state.LostUntilMs, (earliestMS-e.clock().Lead())/1000*1000)
}

func (e *Engine) mayHaveEnded(tenant string, datedNS int64) bool {
	return datedNS < e.lostUntilMS(tenant)*nsPerMS
}

// lostUntilMS covers the fences of the cells that the tenant has come from.
func (e *Engine) lostUntilMS(tenant string) int64 {
	return max(e.state.LostUntilMs, e.tenancy(tenant).GetLostUntilMs())
}

// keepLostTimePast follows a step back, after which right dates would otherwise be refused.
func (e *Engine) keepLostTimePast() {
	e.state.LostUntilMs = min(e.state.LostUntilMs, e.state.NowMs)
	for _, tenant := range e.state.Tenants {
		tenant.LostUntilMs = min(tenant.LostUntilMs, e.state.NowMs)
	}
}
