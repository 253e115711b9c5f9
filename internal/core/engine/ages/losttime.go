package ages

import (
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
)

const minuteMS = 60_000

// EndLostTime refuses the unknown requests that are dated before now, and in any case those before the horizon. It leaves
// out the second that has begun, since many senders' dates have no fraction. For dates with no seconds it spares the minute
// that has begun too, if that is beyond the horizon by the cell's own count, which is ownHorizonMS.
func (a *Ages) EndLostTime(horizonMS, ownHorizonMS int64) {
	s := a.state
	earliestMS, _ := a.Clock().Range(s.NowMs)
	s.LostUntilMs = max(s.LostUntilMs, horizonMS, (earliestMS-a.Clock().Lead())/1000*1000)
	s.SparedMinuteMs = 0
	if startMS := s.LostUntilMs / minuteMS * minuteMS; startMS >= max(horizonMS, ownHorizonMS) {
		s.SparedMinuteMs = startMS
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
	tenancy, ownMS := a.homes.Tenancy(tenant), waiting.LostUntilMS(a.state, tenant)
	if ownMS <= tenancy.GetArrivedAfterLostMs() {
		return tenancy.GetLostUntilMs()
	}
	return max(ownMS, tenancy.GetLostUntilMs())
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
