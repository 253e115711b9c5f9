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
	earliestMS, _ := a.Clock().Range(a.now.MS())
	*a.lostUntilMs = max(*a.lostUntilMs, horizonMS, (earliestMS-a.Clock().Lead())/1000*1000)
	*a.sparedMinuteMs = 0
	if startMS := *a.lostUntilMs / minuteMS * minuteMS; startMS >= max(horizonMS, ownHorizonMS) {
		*a.sparedMinuteMs = startMS
	}
}

// mayHaveEnded goes by the date alone. A message that has waited looks just like one from a clock that is behind.
func (a *Ages) MayHaveEnded(tenant string, datedNS int64) bool {
	untilMS, sparedMS := a.LostUntilMS(tenant), *a.sparedMinuteMs
	isSpared := sparedMS != 0 && datedNS == sparedMS*ondisk.NsPerMS && untilMS == *a.lostUntilMs
	return datedNS < untilMS*ondisk.NsPerMS && !isSpared
}

// lostUntilMS covers the fences of the cells that the tenant has come from.
func (a *Ages) LostUntilMS(tenant string) int64 {
	tenancy, ownMS := a.homes.Tenancy(tenant), *a.lostUntilMs
	if w := a.now.Waiting(); waiting.Includes(w, tenant) {
		ownMS = w.LostUntilMs // Its replay is not over.
	}
	if ownMS <= tenancy.GetArrivedAfterLostMs() {
		return tenancy.GetLostUntilMs()
	}
	return max(ownMS, tenancy.GetLostUntilMs())
}

// takeLostTime lets a tenant that arrives go by its pages alone. What this cell lost before then was not the tenant's.
func (a *Ages) TakeLostTime(tenant *wire.Tenancy, page *wire.Page) {
	tenant.LostUntilMs = max(tenant.LostUntilMs, min(page.LostUntilMs, a.now.MS()))
	if arrives := page.Last && !page.Again; arrives {
		tenant.ArrivedAfterLostMs = *a.lostUntilMs
	}
}

// keepLostTimePast follows a step back, after which right dates would otherwise be refused.
func (a *Ages) KeepLostTimePast() {
	*a.lostUntilMs = min(*a.lostUntilMs, a.now.MS())
	for _, tenant := range a.homes.All() {
		tenant.LostUntilMs = min(tenant.LostUntilMs, a.now.MS())
		tenant.ArrivedAfterLostMs = min(tenant.ArrivedAfterLostMs, a.now.MS())
	}
}
