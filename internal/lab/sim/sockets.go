package sim

import (
	"math/rand/v2"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// drawSockets gives some unordered systems a socket for each call, as over HTTP, and so a window.
func (s *setup) drawSockets(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 130))
	for i := range s.systems {
		if !s.systems[i].ordered {
			s.systems[i].sockets = oneOf(random, 0, 1, 4, 64)
		}
	}
}

// handsBack reports whether a vote finds no socket. If so it is handed back, perhaps much later,
// and perhaps because its connection has worn.
func (c *connection) handsBack(vote *batch.Vote) bool {
	w := c.system.w
	if c.system.spec.Sockets == 0 || w.healed || !w.chance(0.05) {
		return false
	}
	w.reached["vote handed back"]++
	w.logf("%s will hand back %s", c.shim, vote.Call)
	if w.chance(0.3) {
		c.tellShim(func() { c.shim.core.Worn(c.number) })
	}
	c.shim.after(w.spread(ms, w.setup.call), func() { c.shim.core.Unsent(c.number, vote) })
	return true
}
