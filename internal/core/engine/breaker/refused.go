package breaker

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
)

// A system may turn away one tenant's calls, as when its quota is spent, and serve the others. So the breaker
// keeps whom it has refused on this probation. Each of those rests by itself, and comes after the others.

const (
	maxRefused = 4096
	// maxTimes refusals are counted. So one that was unlucky still comes before those that are always refused.
	maxTimes = 2
	// offerTicks is the longest that the one place of a probation is kept for others: a tick for each refusal of a tenant, and of its group of lanes.
	offerTicks = 2 * maxTimes
)

func (b Breaker) findRefused(tenant string) (at int, found bool) {
	return slices.BinarySearchFunc(b.h.Refused, tenant, func(refused *wire.RefusedTenant, tenant string) int {
		return strings.Compare(refused.Tenant, tenant)
	})
}

// Refuse notes that the system has turned away a call of the tenant, which then rests at least until that tick.
func (b Breaker) Refuse(tenant string, restUntil uint64) {
	at, found := b.findRefused(tenant)
	if !found && len(b.h.Refused) == maxRefused {
		return
	}
	if !found {
		b.h.Refused = slices.Insert(b.h.Refused, at, &wire.RefusedTenant{Tenant: strings.Clone(tenant)})
	}
	refused := b.h.Refused[at]
	refused.RestUntilTick = max(refused.RestUntilTick, restUntil)
	refused.Times = min(refused.Times+1, maxTimes)
}

// Refusals counts the times that the system has done so on this probation.
func (b Breaker) Refusals(tenant string) uint64 {
	if at, found := b.findRefused(tenant); found {
		return b.h.Refused[at].Times
	}
	return 0
}

// Rests reports whether the tenant's calls that were turned away must still wait.
func (b Breaker) Rests(tenant string, tick uint64) bool {
	at, found := b.findRefused(tenant)
	return found && tick < b.h.Refused[at].RestUntilTick
}

// OfferPlace notes that the system's one place may have come free.
func (b Breaker) OfferPlace(tick uint64) { b.h.RefusedWaitTick = tick + offerTicks }

// IsOffering reports whether that place is still kept from anyone.
func (b Breaker) IsOffering(tick uint64) bool { return tick < b.h.RefusedWaitTick }

// KeepsPlaceFrom reports whether it is still kept from a call with that many refusals against it.
func (b Breaker) KeepsPlaceFrom(refusals, tick uint64) bool {
	return b.IsOffering(tick + offerTicks - refusals)
}

// forgetRefusals reports whether any call may have been held for one.
// Nothing else ends a rest or an offer between two ticks.
func (b Breaker) forgetRefusals() (held bool) {
	held = b.h.RefusedWaitTick != 0 || len(b.h.Refused) > 0
	b.h.Refused, b.h.RefusedWaitTick = nil, 0
	return held
}
