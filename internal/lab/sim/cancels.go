package sim

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/workload"
)

// drawCancels has its own source of chance, so other runs are not changed by it. With this
// source none of the seeds in testdata/failed-seeds.txt that are older than it is among its runs.
func (s *setup) drawCancels(seed uint64) {
	s.cancelling = rand.New(rand.NewPCG(seed, 33740)).IntN(4) == 0
}

// A canceller is a client that wants a job stopped, and what it has been told.
type canceller struct {
	job   *job
	since time.Time
	// sending counts its requests that have had neither 200 nor 409.
	sending          int
	stopped, tooLate bool
	// made has the calls that had been made when it first got 202, if it did.
	made         []string
	redeliveries uint32
}

// placeAndCancel has a cancellation race its job. Some are far ahead of it, and some come after its end.
// It names that job, or the one that it overrides.
func (w *world) placeAndCancel(j, named *job) {
	c := &canceller{job: named, since: w.clock(), sending: 1}
	w.cancellers = append(w.cancellers, c)
	switch gap := w.spread(ms, 3*time.Second); w.random.IntN(4) {
	case 0:
		w.cancel(c)
		w.after(gap, func() { w.place(j) })
	case 1:
		w.place(j)
		w.after(gap, func() { w.cancel(c) })
	default:
		w.place(j)
		w.cancelOnceOut(c, j, oneOf(w.random, 0, 0, w.setup.call/2))
	}
	if w.chance(0.3) {
		c.sending++
		w.after(w.spread(ms, w.setup.storm), func() { w.cancel(c) })
	}
}

// cancelOnceOut aims at the moments after the job's point of no return, which chance would seldom find.
func (w *world) cancelOnceOut(c *canceller, j *job, delay time.Duration) {
	isOut := func(r *replicaNode) bool {
		return r.status().Serving && len(w.callsMadeBy(w.decodeRecord(r.engine().RunningRecord(j.Tenant, j.ID)).Task)) > 0
	}
	if j.final || isOut(oneOf(w.random, j.cell.replicas...)) {
		w.after(delay, func() { w.cancel(c) })
		return
	}
	w.after(20*ms, func() { w.cancelOnceOut(c, j, delay) })
}

// cancel resends the cancellation, to any replica, until it is settled.
func (w *world) cancel(c *canceller) {
	j := c.job
	if j.dropped {
		c.sending--
		return
	}
	cancel := &wire.Cancel{Tenant: j.Tenant, Id: j.ID, By: "canceller", Why: "it is not wanted"}
	request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}}}
	respond := func(answer *replica.Answer, line *workload.Attempt) { line.HTTP = w.respondToCancel(c, answer) }
	w.attempt(j, oneOf(w.random, j.cell.replicas...), workload.Cancel, request, w.patience(), respond, func(status int) {
		if status == http.StatusOK || status == http.StatusConflict {
			c.sending--
			return
		}
		w.after(w.between(20*ms, 600*ms), func() { w.cancel(c) })
	})
}

func (w *world) respondToCancel(c *canceller, answer *replica.Answer) (status int) {
	if answer.Refusal != engine.Accepted && answer.Refusal != engine.TooLate {
		w.fail("the cancellation of %s met refusal %d", c.job.ID, answer.Refusal)
	}
	task := w.decodeRecord(answer.Record)
	switch {
	case answer.Refusal == engine.TooLate:
		w.reached["cancellation came too late"]++
		c.tooLate = true
		return http.StatusConflict
	case task.Result == "":
		w.reached["cancellation found a call out"]++
		if c.made == nil {
			c.made = w.callsMadeBy(task.Task)
			c.noteRedeliveries(task.Task)
		}
		return http.StatusAccepted
	case task.Admission == 0:
		w.reached["cancellation overtook its task"]++
	case c.made != nil && task.Result == engine.Failed:
		w.reached["cancelled call proved void"]++
	}
	c.stopped = true
	return http.StatusOK
}

// callsMadeBy lists the attempts that are out or answered, but for harmless ones.
func (w *world) callsMadeBy(task *wire.Task) (calls []string) {
	for i, call := range task.Calls {
		if made(call) && !w.calls()[i].Harmless {
			calls = append(calls, w.attemptID(task, i))
		}
	}
	return calls
}

func (w *world) isCancelled(tenant, id string) bool {
	return slices.ContainsFunc(w.cancellers, func(c *canceller) bool { return c.job.covers(tenant, id) })
}

// covers reports whether the task is the job's, or one of its overrides.
func (j *job) covers(tenant, id string) bool {
	return tenant == j.Tenant && (id == j.ID || strings.HasPrefix(id, j.ID+engine.OverrideSuffix))
}

// checkCancellations holds what each canceller was told against the systems' logs. An answer speaks
// only for the retention, and not for a tenant at which somebody's false word took effect.
func (w *world) checkCancellations(excused map[string]bool) {
	for _, c := range w.cancellers {
		j := c.job
		if excused[j.Tenant] || w.clock().Sub(c.since) > w.setup.retention/2 {
			continue
		}
		w.checkRedeliveries(c)
		performed, tookEffect := w.performedFor(j)
		succeeded := slices.ContainsFunc(w.jobs, func(other *job) bool {
			return j.covers(other.Tenant, other.ID) && other.record != nil && (other.record.succeeded() || other.record.Committed)
		})
		switch {
		case c.stopped && (tookEffect || succeeded):
			w.fail("%s/%s was cancelled, and took effect anyway", j.Tenant, j.ID)
		case c.tooLate && !tookEffect && !succeeded:
			w.fail("the cancellation of %s/%s was too late, though the task has changed nothing", j.Tenant, j.ID)
		case c.made != nil && performed != nil && !slices.ContainsFunc(c.made, func(call string) bool { return slices.Contains(performed, call) }):
			w.fail("%s was made after its task's cancellation was stored", performed[0])
		}
		w.reached["cancellation held against the logs"]++
	}
}

// performedFor lists the calls, but for harmless ones, that the logs have under the job's id.
func (w *world) performedFor(j *job) (calls []string, tookEffect bool) {
	for _, s := range w.systems {
		for _, action := range s.log {
			tenant, id, _ := callid.Parse(action.Call)
			if index := w.callOf(action.Call); j.covers(tenant, id) && action.Reply != nil && !w.calls()[index].Harmless {
				calls, tookEffect = append(calls, action.Call), tookEffect || !w.load.App.Rules.ChangedNothing(index, action.Reply)
			}
		}
	}
	return calls, tookEffect
}
