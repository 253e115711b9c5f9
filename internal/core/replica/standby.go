package replica

import (
	"time"

	"larchfield.example/unidose/internal/core/engine"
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

// leastShimPatience is three of a shim's heartbeats.
func (r *Replica) leastShimPatience() time.Duration { return r.Silence / 7 }

func (r *Replica) isPunctual(link *shimLink) bool { return r.now-link.heardAt <= r.leastShimPatience() }

// shimPatience is how long the shim that holds the instance's epoch may be silent.
func (r *Replica) shimPatience(holder *shimLink, instance engine.Instance) time.Duration {
	standsBy := func(link *shimLink) bool { return link != holder && link.able && r.isPunctual(link) }
	for link := range r.fronting(instance) {
		if standsBy(link) && instance.Epoch().Settle {
			return min(max(r.leastShimPatience(), 2*holder.gaps.Longest()), r.shimTimeout())
		}
	}
	return r.shimTimeout()
}
