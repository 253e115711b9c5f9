package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// maxFault is the longest that one fault lasts.
const maxFault = 3 * time.Second

// A fault is one kind of thing that goes wrong. It sees to its own undoing.
type fault struct {
	name string
	// Exactly one is set. A fault that harms just one replica is handed its victim,
	// and calls over when it has let go.
	harm   func(victim *replicaNode, over func())
	strike func(w *world)
}

func (f fault) String() string { return f.name }

func drawFaults(random *rand.Rand, minority bool) (drawn []fault) {
	from := replicaFaults
	if !minority {
		from = slices.Concat(replicaFaults, cellFaults, shimFaults, systemFaults)
	}
	return shuffled(random, from)[:min(len(from), oneOf(random, 1, 2, 3, 5, 8, len(from)))]
}

// later plans a step of a fault, which healing calls off.
func (w *world) later(delay time.Duration, step func()) {
	w.after(delay, func() {
		if !w.healed {
			step()
		}
	})
}

// undo plans the end of a fault.
func (w *world) undo(end func()) {
	if w.chance(0.5) {
		w.later(w.spread(ms, maxFault), end)
	} else {
		w.later(w.between(0, maxFault), end)
	}
}

// strikeAtRandom keeps up the faults until the world is healed.
func (w *world) strikeAtRandom() {
	w.later(w.between(0, 2*w.setup.faultGap), func() {
		w.strike(oneOf(w.random, w.setup.faults...))
		w.strikeAtRandom()
	})
}

func (w *world) strike(f fault) {
	c := w.anyCell()
	oneOf(w.random, c.replicas...).backUp()
	if f.strike != nil {
		w.announce(f)
		f.strike(w)
	} else if victim := c.victim(); victim != nil {
		w.announce(f)
		victim.hurt, victim.struck = true, true
		f.harm(victim, func() { victim.struck = false })
	}
}

func (w *world) announce(f fault) {
	w.logf("FAULT %s", f)
	w.reached["fault: "+f.name]++
}

// victim favours the leader. It is nil if no more than a minority may be hurt,
// and one more would be too many.
func (c *cell) victim() *replicaNode {
	victim := oneOf(c.w.random, c.leaderFirst()[0], oneOf(c.w.random, c.replicas...))
	if !c.w.setup.minority {
		return victim
	}
	for _, r := range c.replicas {
		// Until it has synced a marker, a crash would leave it suspect.
		r.hurt = r.struck || r.marker == nil || r.diskLost || r.hurt && !r.status().Serving
	}
	if victim.struck || c.count(func(r *replicaNode) bool { return r.hurt && r != victim }) >= 2 {
		return nil
	}
	return victim
}

func (w *world) anyCell() *cell { return oneOf(w.random, w.cells...) }

func (w *world) anySystem() *system { return oneOf(w.random, w.targets...) }

func (w *world) anyShim() *shimNode { return oneOf(w.random, w.anySystem().shims...) }
