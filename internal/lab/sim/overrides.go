package sim

import (
	"math/rand/v2"
	"net/http"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// drawOverrides has its own source of chance, which was found as that of drawCancels was. It favours the runs that cancel.
func (s *setup) drawOverrides(seed uint64) {
	draw := rand.New(rand.NewPCG(seed, 247)).IntN(8)
	s.overriding = len(s.load.App.Overridable) > 0 && (draw == 0 || draw < 4 && s.cancelling)
}

// overrideRefusals are those that only an override meets.
var overrideRefusals = map[engine.Refusal]int{
	engine.NoTask: http.StatusNotFound, engine.NotOverridable: http.StatusConflict, engine.WasCancelled: http.StatusConflict,
}

func (j *job) overrideRequest() *replica.Request {
	override := &wire.Override{Tenant: j.Tenant, Id: j.first.ID, By: "overrider", Why: "it is needed"}
	return &replica.Request{Command: &wire.Command{Kind: &wire.Command_Override{Override: override}}}
}

// considerOverriding follows a job's first final record. Several people then race to override it, and
// others to cancel it. A few try though it was not rejected for a reason that allows that.
func (w *world) considerOverriding(first *job) {
	id := first.ID + engine.OverrideSuffix
	if !w.setup.overriding || first.isFact() || slices.ContainsFunc(w.jobs, func(j *job) bool { return j.Tenant == first.Tenant && j.ID == id }) {
		return
	}
	if !slices.Contains(w.load.App.Overridable, first.record.Reason) && (w.healed || !w.chance(0.1)) {
		return
	}
	j := &job{Request: first.Request, program: first.program, cell: first.cell, avoids: first.avoids, first: first}
	j.ID, w.jobs = id, append(w.jobs, j)
	for range w.random.IntN(3) {
		w.after(w.between(0, 50*ms), func() { w.place(j) })
	}
	if !w.setup.cancelling || w.healed || w.chance(0.4) {
		w.place(j)
		return
	}
	w.placeAndCancel(j, oneOf(w.random, j, first, first))
}

// checkFirstIsRemembered follows the replay of an override that took effect.
func (w *world) checkFirstIsRemembered(e *engine.Engine, j *job) {
	for first := j.first; first != nil; first = first.first {
		if now := w.decodeRecord(e.Record(j.Tenant, first.ID)); now.State != engine.Rejected {
			w.fail("%s/%s was overridden, and after the replay is %s", j.Tenant, first.ID, now)
		}
		w.reached["overridden task remembered after a restore"]++
	}
}
