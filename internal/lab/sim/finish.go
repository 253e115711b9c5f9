package sim

import (
	"fmt"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/pharmacy"
)

// recoveryLimit is how long a healed world may take to finish its work. The
// longest backlog is a hundred calls of 200 ms, made one at a time.
const recoveryLimit = 60 * time.Second

// finish heals the world, demands progress, and audits the run.
func (w *world) finish() {
	if w.setup.badRepliesOnly {
		w.healAll()
		w.checkBadRepliesHoldUpOnlyTheirOwn()
	}
	w.attendToDoubts()
	w.attendToClocks()
	w.attendToBuilds()
	if w.setup.healThreeFirst {
		if left := w.healThree(); left != nil {
			w.reached["progress demanded of three replicas"]++
			w.demandService(w.unfinished, left)
		}
	}
	w.healAll()
	w.demandService(w.unrest, nil)
	w.demandMoves()
	for _, o := range w.orders {
		w.get(o, oneOf(w.random, o.cell.replicas...))
	}
	w.demandRest()
	w.demandAgreement()
	if w.err == nil && !w.checkIncidents() {
		w.audit()
		w.checkOutcomes()
	}
}

func (w *world) demandRest() { w.demandNo(w.unrest) }

// demandNo fails unless, in time, there is nothing left for pending to name.
func (w *world) demandNo(pending func() string) {
	if !w.until(recoveryLimit, func() bool { return pending() == "" }) {
		w.fail("no progress: %s", pending())
	}
}

// unrest names something that is still to be done, if there is any.
func (w *world) unrest() string {
	for _, c := range w.cells {
		for _, r := range c.replicas {
			if unrest := r.unrest(); unrest != "" {
				return r.name + unrest
			}
		}
	}
	return w.unfinished()
}

// unfinished names something that a client still waits for, if there is any.
func (w *world) unfinished() string {
	for _, o := range w.orders {
		if !o.final {
			return "order " + o.OrderID + " is not final"
		}
	}
	if len(w.movers)+w.interruptedMoves > 0 {
		return "a move has not ended"
	}
	if w.unanswered > 0 {
		return "a request has no answer"
	}
	return ""
}

func (r *replicaNode) unrest() string {
	switch {
	case !r.status().Serving:
		return " is not serving"
	case r.cell.time.lead.Abs() > clocksAgree:
		return " has the wrong time"
	case r.core.Engine().InDoubt() > 0:
		return " has calls in doubt"
	case r.core.Engine().InFlight() > 0:
		return " has orders in flight"
	}
	for _, s := range r.w.systems {
		if !r.core.Engine().Epoch(s.name).Open {
			return " has no open epoch for " + s.name
		}
	}
	return ""
}

// demandService wants each cell to finish its work, and then dispense an order that
// needs every system: failing all orders would also finish them. The first tries
// may still meet what the storm left behind, such as an epoch whose shim is dead.
// None goes to a broken replica, where it could rightly grow too old to be admitted.
func (w *world) demandService(pending func() string, broken []*replicaNode) {
	const tries = 5
	w.demandNo(pending)
	for _, hospital := range w.probed() {
		for try := 1; w.err == nil; try++ {
			name := fmt.Sprint("probe", len(w.orders))
			probe := w.newOrder(hospital, name, name, controlledDrug)
			probe.avoids = broken
			w.place(probe)
			w.demandNo(pending)
			if probe.record != nil && probe.record.State == pharmacy.Dispensed {
				break
			}
			if try == tries {
				w.fail("no progress: cell %s dispensed none of %d new orders", probe.cell.name, tries)
			}
		}
	}
}

// demandAgreement waits until all replicas have taken a checkpoint of the final
// state. checkDigest has then compared them.
func (w *world) demandAgreement() {
	for _, c := range w.cells {
		var final uint64
		for _, r := range c.replicas {
			final = max(final, r.status().Applied)
		}
		lags := func(r *replicaNode) bool { return r.disk.checkpoint.GetIndex() < final }
		if !w.until(recoveryLimit, func() bool { return c.count(lags) == 0 }) {
			w.fail("no progress: cell %s has no checkpoint after entry %d", c.name, final)
		}
	}
}

func (w *world) audit() {
	evidence := audit.Evidence{
		Attempts: w.attempts, Actions: map[string][]history.Action{},
		Window: w.setup.window, Retention: w.setup.retention, Total: w.setup.total, Stock: w.setup.stock,
	}
	w.allowForWrongTime(&evidence)
	for _, s := range w.systems {
		evidence.Actions[s.name] = s.log
	}
	report := audit.Check(evidence)
	if !report.OK() {
		w.fail("audit: %s", strings.TrimSpace(report.String()))
	}
	w.reached["outside calls performed"] += report.Counts.Actions
	w.reached["reads answered"] += report.Counts.Reads
}

func (w *world) checkOutcomes() {
	for _, o := range w.orders {
		if o.record == nil {
			continue
		}
		w.reached[strings.TrimSpace("order "+o.record.State+" "+o.record.Reason)]++
		if w.setup.minority && o.record.State == engine.Failed {
			w.fail("order %s failed as %s, though only a minority of replicas was hurt", o.OrderID, o.record.Reason)
		}
	}
}
