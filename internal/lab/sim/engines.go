package sim

import (
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

// drawEngineLag has engines trail their loops in most runs. In some that make no demand on speed
// during the storm, a job now and then takes as long as an election.
func (s *setup) drawEngineLag(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0xe9))
	s.engineLag = oneOf(random, 0, 100*us, ms, 5*ms)
	s.enginesStall = random.IntN(3) == 0 && !s.minority && !s.badRepliesOnly && !s.slowDisksOnly && !s.slowLeaderOnly
}

// engine returns the replica's as of its last job, even while it is lent out for the next.
func (r *replicaNode) engine() *engine.Engine {
	if r.job != nil {
		return r.job.Engine()
	}
	return r.core.Engine()
}

// runJob runs one at the end of the time that it takes. The loop can't tell, since it shares nothing with a job.
func (r *replicaNode) runJob() {
	finish := func() {
		r.cell.logged.take(r.job)
		wasFenced := r.job.Engine().Fence() != nil
		if r.job.Run(); r.host != nil {
			r.cell.noteHolders(r.job.Holders(), wasFenced && r.job.Engine().Fence() != nil)
		}
		r.cell.decisions.take(r.id, r.job)
		r.runReadahead()
		r.job = nil
		r.core.JobDone()
	}
	if took := r.jobTime(); took > 0 {
		r.after(took, finish)
	} else {
		finish()
		r.flush()
	}
}

// runReadahead has some replicas read ahead always, some never, and one by turns. They must all decide alike.
func (r *replicaNode) runReadahead() {
	e := r.job.Engine()
	if readahead, needed := e.TakeReadahead(); needed && r.id+e.LastPosition()%2 <= 3 {
		readahead.Run()
	}
}

func (r *replicaNode) jobTime() time.Duration {
	w, took := r.w, r.slowEngine
	for _, entry := range r.job.Entries() {
		took += time.Duration(len(entry.Data)) * r.enginePerByte
	}
	if w.setup.engineLag > 0 {
		took += w.between(0, w.setup.engineLag)
	}
	if w.setup.enginesStall && !w.healed && w.chance(0.03) {
		w.reached["engine stalled"]++
		took += w.spread(10*ms, time.Second)
	}
	return took
}

// checkMayAct is for a vote, or an answer that tells of the cell's state.
func (r *replicaNode) checkMayAct() {
	if !r.last.Trusted {
		r.w.fail("%s voted or answered while it was not trusted", r)
	}
	if noted := r.acted.GetIndex(); noted != 0 && noted < r.last.Applied {
		r.w.fail("%s acted on entry %d, having noted only entry %d", r, r.last.Applied, noted)
	}
}
