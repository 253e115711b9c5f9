package replica

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// To give up on a shim puts its calls in doubt. That costs little if a standby is there to
// settle them, so such a shim is given up as soon as its silence is unlike it.

// shimGapMemory is how long a shim's longest silence is remembered. A shim that keeps
// stalling must not lose its epoch each time.
const shimGapMemory = time.Minute

// noteGap must be called just before heardAt is set.
func (l *shimLink) noteGap(now time.Duration) {
	if l.heardAt > 0 {
		l.gaps.Add(now-l.heardAt, now, shimGapMemory)
	}
}

// shimPatience is how long the shim that holds the epoch may be silent.
func (r *Replica) shimPatience(holder *shimLink, epoch *wire.Epoch) time.Duration {
	least := r.Silence / 7 // That is three of a shim's heartbeats.
	standsBy := func(link *shimLink) bool {
		return link != holder && link.system == holder.system && link.able && r.now-link.heardAt <= least
	}
	if !epoch.Settle || !slices.ContainsFunc(r.shims, standsBy) {
		return r.shimTimeout()
	}
	return min(max(least, 2*holder.gaps.Longest()), r.shimTimeout())
}
