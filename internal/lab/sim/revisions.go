package sim

import (
	"net/http"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/workload"
)

// A reviser is a client that changes a docket. Its job only says where to ask.
type reviser struct {
	job     *job
	command *wire.Revise
	sentAt  time.Time
	// tooNew says that it was refused for its date.
	tooNew bool
}

// playRevisions draws nothing for a workload that has no dockets, so those runs are not changed by it.
// A few come ahead of the tasks, and the rest among them.
func (w *world) playRevisions() {
	if w.load.Revise == nil {
		return
	}
	for i := range 10 + w.setup.traffic.jobs/2 {
		at := w.between(0, w.setup.storm)
		if i < 10 {
			at = 0
		}
		w.after(at, w.playRevision)
	}
}

func (w *world) playRevision() {
	request, command := w.load.Revise(w.occasion())
	r := &reviser{job: &job{Request: request, cell: w.firstHome(request.Tenant)}, command: command, sentAt: w.clock()}
	w.revisers = append(w.revisers, r)
	w.revise(r)
	for _, again := range []func(*reviser){w.revise, w.readDocket} {
		if w.chance(0.3) {
			w.later(w.spread(ms, w.setup.storm), func() { again(r) })
		}
	}
}

// revise resends the change, to any replica, until it is settled or refused.
func (w *world) revise(r *reviser) {
	if r.job.dropped {
		return
	}
	request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Revise{Revise: r.command}}}
	asked := oneOf(w.random, r.job.cell.replicas...)
	w.attempt(r.job, asked, workload.Revise, request, w.patience(), func(answer *replica.Answer, line *workload.Attempt) {
		reading := &wire.DocketReading{}
		switch {
		case answer.Refusal == engine.Conflicts, answer.Refusal == engine.TooNew:
			w.reached["revision refused"]++
			r.tooNew = r.tooNew || answer.Refusal == engine.TooNew
			line.HTTP = http.StatusUnprocessableEntity
		case answer.Refusal != engine.Accepted || reading.UnmarshalVT(answer.Record) != nil:
			w.fail("the revision of %s met refusal %d", r.job.ID, answer.Refusal)
		default:
			w.showDocket(r, reading, line)
		}
	}, func(status int) {
		if status == http.StatusOK || status == http.StatusUnprocessableEntity {
			r.job.final = true
			return
		}
		if status == http.StatusServiceUnavailable {
			w.notePutOff(r.job, asked)
		}
		w.after(w.between(20*ms, 600*ms), func() { w.revise(r) })
	})
}

func (r *reviser) claim() engine.Claim {
	return engine.Claim{State: r.command.State, Key: r.command.Key}
}

func (w *world) readDocket(r *reviser) {
	var reading *wire.DocketReading
	request := &replica.Request{Read: func(e *engine.Engine, _ uint64) bool {
		reading = e.ReadDocket(r.job.Tenant, r.claim())
		return !reading.Lagging
	}}
	respond := func(_ *replica.Answer, line *workload.Attempt) { w.showDocket(r, reading, line) }
	w.attempt(r.job, oneOf(w.random, r.job.cell.replicas...), workload.ReadDocket, request, w.patience(), respond, func(status int) {
		if status == http.StatusTemporaryRedirect {
			w.readDocket(r)
		}
	})
}

func (w *world) showDocket(r *reviser, reading *wire.DocketReading, line *workload.Attempt) {
	shown, unsettled, err := w.load.ShowDocket(r.job.Request, reading)
	if err != nil {
		w.fail("%v", err)
	}
	if line.HTTP, line.Answer, line.Claim, line.Docket = http.StatusOK, shown, r.claim(), reading; unsettled {
		w.reached["revision found a call out"]++
		line.HTTP = http.StatusAccepted
	}
}

// mayBeStopped leaves it to the audit to say whether a revision or a fact could cancel the job.
func (w *world) mayBeStopped(j *job) bool {
	supersedes := func(fact *job) bool {
		plan := fact.program.Plan()
		return plan.Supersedes && fact.Tenant == j.Tenant && engine.SendersID(plan.Names) == engine.SendersID(j.ID)
	}
	return slices.ContainsFunc(w.jobs, supersedes) || slices.ContainsFunc(w.revisers, func(r *reviser) bool {
		return r.job.Tenant == j.Tenant && (j.program.Plan().Find(r.claim(), false) >= 0 || r.command.State == subjects.Table)
	})
}

func (w *world) revisions() (all []workload.Revision) {
	for _, r := range w.revisers {
		all = append(all, workload.Revision{Revise: r.command, SentUS: r.sentAt.UnixMicro()})
	}
	return all
}

// dropRevisions comes before a restore. Their senders are told to wait, as those of tasks are.
func (w *world) dropRevisions() {
	for _, r := range w.revisers {
		r.job.final, r.job.dropped = true, true
	}
}

// checkDocketsAfterReplay follows one of whole logs, once the cells have come to rest.
func (w *world) checkDocketsAfterReplay(allRestored bool) {
	if w.setup.guessing || w.setup.retrying || w.setup.retention < time.Hour {
		return // The logs then have acts that no record has, or that a replay passes over.
	}
	run := workload.Evidence{Attempts: w.attempts, Actions: map[string][]outside.Action{}, End: w.clock(), Retention: w.setup.retention}
	w.allowForWrongTime(&run)
	for _, s := range w.systems {
		run.Actions[s.name] = s.log
	}
	for _, r := range w.revisers {
		tenant := r.job.Tenant
		reading := w.homeOf(tenant).furthest().ReadDocket(tenant, r.claim())
		restored := allRestored && !w.isRevisedSinceRestore(r, reading.RestoredMs)
		if err := w.load.AfterReplay(r.job.Request, reading, run, restored); err != nil {
			w.fail("after the replay %v", err)
		}
		w.reached["docket held against the logs after a replay"]++
	}
}

// isRevisedSinceRestore reports whether a new sender has come for the same docket, as one may while a log is awaited.
// A change that is dated before the restore, or too far ahead, does not count. Nor does any if the docket knows of no restore.
func (w *world) isRevisedSinceRestore(of *reviser, restoredMS int64) bool {
	return restoredMS != 0 && slices.ContainsFunc(w.revisers, func(r *reviser) bool {
		isSame := r.job.Tenant == of.job.Tenant && r.claim() == of.claim()
		return isSame && !r.job.dropped && !r.tooNew && r.command.DatedNs >= time.UnixMilli(restoredMS).UnixNano()
	})
}
