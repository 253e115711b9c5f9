package sim

import (
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/core/callid"
)

// drawLostInstance makes a few runs a test of what one instance's outage may cost the other tenants, which is
// no task. It outlasts the deadline, and the only other fault is that shims are restarted cleanly.
// None of the seeds in testdata/failed-seeds.txt that are older than it is among its runs.
func (s *setup) drawLostInstance(seed uint64) {
	if s.total || s.cells > 1 || s.load.Decisive == "" {
		return
	}
	if rand.New(rand.NewPCG(seed, 4000001)).IntN(25) != 0 {
		return
	}
	s.lostInstance, s.minority, s.restore, s.faults = true, true, false, []fault{shimRestartsCleanly}
	s.enginesStall = false
	s.system(callid.System(s.load.Decisive)).instances = []string{"east"}
	s.storm, s.faultGap, s.traffic.tenants = s.deadline*3/2, 3*time.Second, maxTenants
}

var shimRestartsCleanly = fault{name: "a shim is restarted cleanly", strike: func(w *world) { w.anyShim().restartCleanly() }}

func (s *shimNode) restartCleanly() {
	if s.up && !s.leaving {
		s.leave(func() { s.w.later(s.w.between(300*ms, time.Second), s.start) })
	}
}

// playLostInstance begins with every system on probation, so that the first task to meet the outage is their probe.
func (w *world) playLostInstance() {
	if !w.setup.lostInstance {
		return
	}
	s, lostAt := w.decisiveSystem(), w.between(time.Second, w.setup.storm/6)
	w.later(lostAt, func() {
		for _, shim := range w.shims() {
			shim.restartCleanly()
		}
		s.putOut(s.instances[1], w.setup.storm-lostAt, true)
	})
	if diesAt := w.between(lostAt, w.setup.storm); w.chance(0.5) {
		w.later(diesAt, func() { s.putOut(s.instances[1], w.setup.storm-diesAt, false) })
	}
}

// needsLostInstance reports whether the run has put the job's own instance out.
func (w *world) needsLostInstance(j *job) bool {
	return w.setup.lostInstance && w.mayServe(w.decisiveSystem().instances[1], j.Tenant, j.ID)
}
