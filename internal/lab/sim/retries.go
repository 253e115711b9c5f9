package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/standin"
)

// drawRetries puts a proxy that retries in front of the decisive system, in some runs.
func (s *setup) drawRetries(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 62))
	if s.retrying = !s.restore && !s.guessing && s.load.Guessing != nil && random.IntN(12) == 0; s.retrying {
		s.inviteLateProof(random)
	}
}

// maybeRetry performs a call a second time. Only the first tenant's calls are retried, so
// that the audit can still judge the others.
func (s *system) maybeRetry(from *connection, call standin.Call, plan standin.Plan) {
	w := s.w
	if tenant, _, _ := callid.Parse(call.ID); !w.setup.retrying || w.healed || s != w.decisiveSystem() || tenant != w.tenant(0) || !w.chance(0.2) {
		return
	}
	reply := s.model.Perform(call, plan, w.clock().UnixMicro()).Reply
	w.logf("%s performs %s again: %s", s, call.ID, reply)
	w.retried = append(w.retried, call.ID)
	send := func() { from.reply(call.ID, reply) }
	if w.chance(0.3) {
		w.withheld = append(w.withheld, send)
	} else {
		s.after(w.between(0, 2*w.setup.call), send)
	}
}

// demandRepeats wants an incident, and an entry for each performance, wherever shims that
// are still alive have heard two replies that differ.
func (w *world) demandRepeats() {
	for _, call := range w.retried {
		lines := slices.DeleteFunc(slices.Clone(w.decisiveSystem().log), func(action outside.Action) bool { return action.Call != call })
		heard, wanted := 0, 0
		for _, line := range lines {
			if slices.ContainsFunc(w.hearings[call], func(h hearing) bool { return h.stands() && bytes.Equal(h.reply, line.Reply) }) {
				heard++
			}
			if w.load.Guessing.AddsEntry(line.Reply) {
				wanted++
			}
		}
		if w.err != nil || heard < 2 || !w.load.Guessing.Contradict(lines[0].Reply, lines[1].Reply) {
			continue
		}
		w.reached["both replies to a retried call were heard"]++
		tenant, id, _ := callid.Parse(call)
		e := w.homeOf(tenant).furthest()
		if !slices.ContainsFunc(e.Incidents(), func(incident *wire.Incident) bool { return incident.Call == call }) {
			w.fail("%s got two replies that differ, and has no incident", call)
		}
		j := w.jobs[slices.IndexFunc(w.jobs, func(j *job) bool { return j.ID == id && j.record != nil })]
		if added, err := w.load.Guessing.Entries(e, j.Request); err != nil {
			w.fail("%v", err)
		} else if added != wanted {
			w.fail("task %s has %d entries in its history, and its retried call added %d", id, added, wanted)
		}
	}
}

// hasRepliedDoubts reports whether a person is needed because settle gives one of a call's
// two replies, and the cell may have heard the other first.
func (s *system) hasRepliedDoubts(c *cell) bool {
	return s.w.setup.retrying && c.hasDoubt(func(doubt engine.Doubt) bool { return doubt.System == s.name && doubt.Reply != nil })
}
