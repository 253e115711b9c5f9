package sim

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/workload"
)

// recoveryLimit is how long a healed world may take to finish its work. The
// longest backlog is a hundred calls of 200 ms, made one at a time, for each link
// of the workload's chain.
func (w *world) recoveryLimit() time.Duration {
	return time.Duration(w.load.Chain*max(1, w.setup.crowd)) * time.Minute
}

// finish heals the world, demands progress, and audits the run.
func (w *world) finish() {
	if w.setup.slowLeaderOnly {
		w.demandTheLeadLeavesTheSlow()
	}
	if w.setup.badRepliesOnly {
		w.healAll()
		w.checkBadRepliesHoldUpOnlyTheirOwn()
	}
	if w.setup.slowDisksOnly {
		w.demandServiceOnSlowDisks()
	}
	w.attendToDoubts()
	w.attendToClocks()
	w.attendToBuilds()
	if w.setup.healThreeFirst {
		if left := w.healThree(); left != nil {
			w.reached["progress demanded of three replicas"]++
			w.demandService(func() string { return w.unfinishedWithout(left) }, left)
		}
	}
	if w.setup.threeHoldersFirst {
		w.demandThreeHoldersServe()
	}
	w.healAll()
	w.demandRaise()
	w.demandService(w.unrest, nil)
	w.demandMoves()
	for _, j := range w.jobs {
		w.get(j, oneOf(w.random, j.cell.replicas...))
	}
	for _, r := range w.revisers {
		w.readDocket(r)
	}
	w.demandRest()
	w.demandAgreement()
	if w.err == nil {
		excused := w.checkIncidents()
		w.audit(w.stored, excused)
		w.checkCancellations(excused)
		w.checkOutcomes()
		w.checkEvents()
	}
}

func (w *world) demandRest() { w.demandNo(w.unrest) }

// demandNo fails unless, in time, there is nothing left for pending to name.
func (w *world) demandNo(pending func() string) {
	if !w.until(w.recoveryLimit(), func() bool { return pending() == "" }) {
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
		if unrest := c.unrestOfSpares(); unrest != "" {
			return unrest
		}
	}
	return w.unfinished()
}

// unfinished names something that a client still waits for, if there is any.
func (w *world) unfinished() string { return w.unfinishedWithout(nil) }

// unfinishedWithout is unfinished for a world in which some replicas are still broken.
func (w *world) unfinishedWithout(broken []*replicaNode) string {
	for _, j := range w.jobs {
		if !j.final && !w.refusalNeeds(broken, j) {
			return "task " + j.ID + " is not final"
		}
	}
	for _, c := range w.cancellers {
		if c.sending > 0 {
			return "the cancellation of " + c.job.ID + " is not settled"
		}
	}
	for _, r := range w.revisers {
		if !r.job.final && !w.dateRefusalNeeds(broken, r.job, r.command.DatedNs) {
			return "a revision of " + r.job.ID + " is not settled"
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

// refusalNeeds reports whether a job is truly too early, and is rightly answered 503 until
// the broken replicas are back. A final refusal takes three clocks that say so, and one of
// the only three is so fast that it does not. The refusal is demanded once all are healed.
func (w *world) refusalNeeds(broken []*replicaNode, j *job) bool {
	if j.record != nil {
		return false
	}
	plan := j.program.Plan()
	dueNS := plan.Validity.NotBeforeNS
	if !plan.Undated {
		dueNS = max(dueNS, plan.DatedNS)
	}
	return w.dateRefusalNeeds(broken, j, dueNS)
}

// dateRefusalNeeds is that for any request with a date, such as a revision.
func (w *world) dateRefusalNeeds(broken []*replicaNode, j *job, dueNS int64) bool {
	early := time.Unix(0, dueNS).Sub(w.clock().Add(w.setup.ahead))
	healed := func(r *replicaNode) bool { return !slices.Contains(broken, r) }
	deniesIt := func(r *replicaNode) bool { return healed(r) && r.clockError >= early }
	return len(broken) > 0 && early > 0 && j.cell.count(deniesIt) > 0 && slices.ContainsFunc(j.putOffBy, healed)
}

func (r *replicaNode) unrest() string {
	switch {
	case !r.status().Serving:
		return " is not serving"
	case r.cell.time.lead.Abs() > clocksAgree:
		return " has the wrong time"
	case r.engine().InDoubt() > 0:
		return " has calls in doubt"
	case r.engine().InFlight() > 0:
		return " has tasks in flight"
	case r.engine().Parked() > 0:
		return " has parked tasks"
	}
	for _, s := range r.w.systems {
		isCalled := engine.FirstToCall(r.w.load.App.Rules, s.name) <= r.engine().Version().GetRules()
		if isCalled && !r.engine().Epoch(s.name).GetOpen() {
			return " has no open epoch for " + s.name
		}
	}
	return ""
}

// demandService wants each cell to finish its work, and then see a new task through:
// failing all tasks would also finish them. The first tries may still meet what the
// storm left behind, such as an epoch whose shim is dead. None goes to a broken replica,
// where it could rightly grow too old to be admitted.
func (w *world) demandService(pending func() string, broken []*replicaNode) {
	const tries = 5
	w.demandNo(func() string { return cmp.Or(pending(), w.unheardClock(broken)) })
	for _, tenant := range w.probed() {
		for try := 1; w.err == nil; try++ {
			probe := w.newProbe(w.tenant(tenant))
			probe.avoids = broken
			w.place(probe)
			w.demandNo(pending)
			if w.served(probe) {
				break
			}
			if try == tries {
				w.fail("no progress: cell %s saw none of %d new tasks through", probe.cell.name, tries)
			}
			if probe.refused {
				probe.cell.outliveForgotten()
			} else {
				w.makeDeadlineFair()
			}
		}
	}
}

func (w *world) newProbe(tenant string) *job {
	at := w.occasion()
	if at.Tenants = []string{tenant}; w.load.Probe == nil {
		return w.newJob(w.load.Draw(at))
	}
	return w.newJob(w.load.Probe(at))
}

// served allows that a request drawn at random may rightly be rejected, or be refused for
// the dates that it names.
func (w *world) served(probe *job) bool {
	if w.load.Probe != nil {
		return probe.record != nil && probe.record.succeeded()
	}
	if probe.record != nil {
		return probe.record.State != engine.Failed
	}
	plan := probe.program.Plan()
	return plan.Validity != engine.Validity{} || !plan.Undated && time.Unix(0, plan.DatedNS).Sub(probe.sentAt).Abs() > w.setup.ahead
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
		if !w.until(w.recoveryLimit(), func() bool { return c.count(lags) == 0 }) {
			w.fail("no progress: cell %s has no checkpoint after entry %d", c.name, final)
		}
	}
}

// audit is given the final state, or nil if tasks are still in flight. It leaves out the
// excused tenants. Tenants share no state, so it judges the others as strictly as ever.
func (w *world) audit(stored func(string, engine.Claim) ([]byte, error), excused map[string]bool) {
	evidence := workload.Evidence{
		Attempts: w.attempts, Revisions: w.revisions(), Actions: map[string][]outside.Action{}, Stored: stored, End: w.clock(),
		Window: w.setup.window, Retention: w.setup.retention, Ahead: w.setup.ahead, Total: w.setup.total, Supply: w.setup.supply,
	}
	w.allowForWrongTime(&evidence)
	for _, s := range w.systems {
		evidence.Actions[s.name] = s.log
		if s.abilities().GetRepeatable() {
			evidence.Repeatable = append(evidence.Repeatable, s.spec.Name)
		}
	}
	for _, c := range w.cells {
		evidence.Records = append(evidence.Records, c.records...)
		numbers := uint64(len(c.records))
		for _, encoded := range c.records {
			numbers += engine.OverriddenBy(w.decodeRecord(encoded).Id)
		}
		if stored != nil && c.missedRecords && numbers < c.furthest().LastAdmission() {
			evidence.Stored = nil
		}
	}
	if len(excused) > 0 {
		w.excuse(&evidence, excused)
	}
	counts, err := w.load.Audit(evidence)
	if w.reached.Add(counts); err != nil {
		w.fail("%v", err)
	}
}

func (w *world) excuse(evidence *workload.Evidence, excused map[string]bool) {
	evidence.Attempts = slices.DeleteFunc(slices.Clone(evidence.Attempts), func(a workload.Attempt) bool { return excused[a.Request.Tenant] })
	evidence.Records = slices.DeleteFunc(evidence.Records, func(record []byte) bool { return excused[w.decodeRecord(record).Tenant] })
	for system, log := range evidence.Actions {
		evidence.Actions[system] = slices.DeleteFunc(slices.Clone(log), func(action outside.Action) bool {
			tenant, _, _ := callid.Parse(action.Call)
			return excused[tenant]
		})
	}
	w.reached["audit excused some tenants"]++
	if len(evidence.Attempts) > 0 {
		w.reached["audit excused some tenants and judged others"]++
	}
}

// stored reads a value in the cell that has its tenant now.
func (w *world) stored(tenant string, claim engine.Claim) ([]byte, error) {
	e := w.homeOf(tenant).furthest()
	reading, ready := e.Read(tenant, claim, e.LastPosition())
	if !ready {
		return nil, errors.New("a task still holds it")
	}
	if claim.History {
		reading.Entries.Linked = nil // Each key is judged by itself.
	}
	return e.Value(reading), e.Err()
}

func (w *world) checkOutcomes() {
	for _, j := range w.jobs {
		if j.record == nil {
			continue
		}
		w.reached[strings.TrimSpace("task "+j.record.State+" "+j.record.Reason)]++
		if engine.EndedByCancellation(j.record.Task) {
			if !w.isCancelled(j.Tenant, j.ID) && !w.mayBeStopped(j) {
				w.fail("task %s ended as cancelled, and nobody cancelled it", j.ID)
			}
			continue
		}
		if w.needsLostInstance(j) {
			continue
		}
		// With a longer chain, the traffic alone can make a backlog that outlasts the deadline.
		queued := w.load.Chain > 1 && j.record.Reason == "deadline" && w.waitedInAMovingQueue(j.record)
		if w.setup.minority && j.record.State == engine.Failed && !queued {
			w.fail("task %s failed as %s, though its systems were well and only a minority of replicas was hurt", j.ID, j.record.Reason)
		}
		if w.setup.slowDisksOnly && j.record.State == engine.Failed {
			w.fail("task %s failed as %s, though nothing was wrong but slow disks", j.ID, j.record.Reason)
		}
	}
}

// waitedInAMovingQueue reports whether, all through a task's wait, tasks ahead of it kept
// ending without failure. A deadline that is met in a stall has no such excuse.
func (w *world) waitedInAMovingQueue(late *record) bool {
	// That is enough for a few elections, and for one task's calls.
	longestPause := 5*time.Second + time.Duration(len(w.calls()))*200*ms
	moments := []int64{late.AdmittedMs, late.EndedMs}
	for _, j := range w.jobs {
		r := j.record
		if r != nil && r.Cell == late.Cell && r.Admission < late.Admission && r.State != engine.Failed && late.AdmittedMs < r.EndedMs && r.EndedMs < late.EndedMs {
			moments = append(moments, r.EndedMs)
		}
	}
	slices.Sort(moments)
	for i := range moments[1:] {
		if moments[i+1]-moments[i] > longestPause.Milliseconds() {
			return false
		}
	}
	w.reached["task waited out its deadline in a moving queue"]++
	return true
}
