package breaker

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
)

// A system may turn away one tenant's calls, as when its quota is spent, and serve the others. So the breaker
// keeps whom it has refused. On probation each of those rests by itself, and its retries take no other's turn.

const maxRefused = 4096

func (b Breaker) findRefused(tenant string) (at int, found bool) {
	return slices.BinarySearchFunc(b.h.Refused, tenant, func(refused *wire.RefusedTenant, tenant string) int {
		return strings.Compare(refused.Tenant, tenant)
	})
}

// Refuse notes that the system has turned away a call of the tenant, which on probation then rests until that tick.
func (b Breaker) Refuse(tenant string, tick, restUntil uint64) {
	at, found := b.findRefused(tenant)
	if !found && len(b.h.Refused) == maxRefused {
		return
	}
	if !found {
		b.h.Refused = slices.Insert(b.h.Refused, at, &wire.RefusedTenant{Tenant: strings.Clone(tenant)})
	}
	b.h.Refused[at].Tick, b.h.Refused[at].RestUntilTick = tick, restUntil
}

// Refuses reports whether the system turned away the tenant's latest call.
func (b Breaker) Refuses(tenant string) bool {
	_, found := b.findRefused(tenant)
	return found
}

// Rests reports whether the tenant's calls that were turned away must still wait.
func (b Breaker) Rests(tenant string, tick uint64) bool {
	at, found := b.findRefused(tenant)
	return found && tick < b.h.Refused[at].RestUntilTick
}

// HoldRefused has all the tenants that are refused make no call before that tick.
func (b Breaker) HoldRefused(untilTick uint64) { b.h.RefusedWaitTick = untilTick }

// HoldsRefused reports whether that tick is still to come.
func (b Breaker) HoldsRefused(tick uint64) bool { return tick < b.h.RefusedWaitTick }

// ReleaseRefused follows Recover, and reports whether any may have been held.
func (b Breaker) ReleaseRefused() (held bool) {
	held, b.h.RefusedWaitTick = b.h.RefusedWaitTick != 0, 0
	return held
}
