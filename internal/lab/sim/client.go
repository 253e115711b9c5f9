package sim

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/workload"
)

// ask submits a request, and hurries it after wait. It calls done exactly once,
// with nil if no answer came back. A request that its client has given up on can
// still take effect.
func (w *world) ask(r *replicaNode, request *replica.Request, wait time.Duration, done func(*replica.Answer)) {
	ended, answered := false, false
	end := func(answer *replica.Answer) {
		if !ended {
			ended = true
			w.unanswered--
			done(answer)
		}
	}
	w.unanswered++
	request.AnswerTo = func(answer replica.Answer) {
		if answered {
			w.fail("%s answered a request twice", r)
		}
		answered = true
		if !w.chance(w.network.weather.lost) {
			w.after(w.hop(), func() { end(&answer) })
		}
	}
	w.after(wait+500*ms, func() { end(nil) })
	w.after(w.hop(), func() {
		if !r.up {
			end(nil)
		}
		r.queued.Take(replica.Part{Request: request}.Share())
		r.do(func() {
			r.core.Submit(request)
			r.after(wait, func() { r.core.Hurry(request) })
			r.after(wait+250*ms, func() { r.core.Cancel(request) })
		})
	})
}

// A job is a request that a client means to submit, and what it has heard of it.
type job struct {
	workload.Request
	// program is the request as the rules read it.
	program engine.Program
	cell    *cell
	// first is the job that it overrides, if it does.
	first *job
	// avoids has the replicas that its client never places it at.
	avoids []*replicaNode
	// sentAt is the true time of its first attempt.
	sentAt time.Time
	// status is that of the latest attempt, and record the latest up to the final one.
	status int
	record *record
	// putOffBy has the replicas that have answered it with 503 since the healing began.
	putOffBy []*replicaNode
	// final says that its client has no more reason to resend it.
	final bool
	// dropped says that its client has been told never to send it again.
	dropped bool
	// refused says that a sending of it got 404, 409 or 422.
	refused bool
}

// attempt is one HTTP exchange, and one line of the history. Respond is the part
// of the API that depends on the operation. A redirect changes the job's cell.
func (w *world) attempt(j *job, r *replicaNode, op workload.Op, request *replica.Request, wait time.Duration,
	respond func(*replica.Answer, *workload.Attempt), done func(status int),
) {
	line := workload.Attempt{Op: op, Request: j.Request, StartUS: w.clock().UnixMicro()}
	request.Tenant, request.OwnedOnly = j.Tenant, true
	w.ask(r, request, wait, func(answer *replica.Answer) {
		switch {
		case answer == nil:
		case answer.Unavailable, answer.Refusal == engine.Moving, answer.Refusal == engine.Halted:
			line.HTTP = http.StatusServiceUnavailable
		case answer.Refusal == engine.Overloaded:
			line.HTTP = http.StatusTooManyRequests
		case answer.Refusal == engine.Elsewhere:
			w.reached["request redirected"]++
			line.HTTP, j.cell = http.StatusTemporaryRedirect, w.cell(answer.Cell)
		default:
			respond(answer, &line)
		}
		line.EndUS = w.clock().UnixMicro()
		w.attempts = append(w.attempts, line)
		w.witness(line.Record)
		if line.Answer != nil {
			w.witness(w.encodeAnswer(line))
		}
		if w.trace != nil {
			w.logf("%s answers %s", r, w.describe(line))
		}
		done(line.HTTP)
	})
}

func (w *world) encodeAnswer(line workload.Attempt) []byte {
	encoded, err := json.Marshal(line.Answer)
	if err != nil {
		w.fail("encoding an answer: %v", err)
	}
	return encoded
}

func (w *world) describe(line workload.Attempt) string {
	text := fmt.Sprintf("%s %s/%s with %d", line.Op, line.Request.Tenant, line.Request.ID, line.HTTP)
	switch {
	case line.Record != nil:
		return fmt.Sprint(text, " ", w.decodeRecord(line.Record))
	case line.Answer != nil:
		return fmt.Sprintf("%s %s", text, w.encodeAnswer(line))
	}
	return text
}

// put makes one attempt to place the job.
func (w *world) put(j *job, r *replicaNode, wait time.Duration, done func()) {
	admit := &wire.Admit{Tenant: j.Tenant, Id: j.ID, Request: j.Stored}
	request := replica.TaskRequest(admit)
	if j.first != nil {
		request = j.overrideRequest()
	}
	sentAt := w.clock()
	j.sentAt = cmp.Or(j.sentAt, sentAt)
	respond := func(answer *replica.Answer, line *workload.Attempt) {
		w.checkRefusedDate(j, r, answer, sentAt)
		line.HTTP, line.Record = w.respondToPut(j, answer)
	}
	w.attempt(j, r, workload.Submit, request, wait, respond, func(status int) {
		j.status = status
		switch status {
		case http.StatusOK, http.StatusFailedDependency:
			if !j.final {
				w.considerOverriding(j)
			}
			j.final = true
		case http.StatusNotFound, http.StatusConflict, http.StatusUnprocessableEntity:
			j.final, j.refused = true, true
		case http.StatusTooManyRequests:
			w.reached["request refused as overload"]++
		case http.StatusServiceUnavailable:
			w.notePutOff(j, r)
		}
		done()
	})
}

func (w *world) respondToPut(j *job, answer *replica.Answer) (status int, encoded []byte) {
	bounded := j.program.Plan().Validity != engine.Validity{}
	switch refusal := answer.Refusal; {
	case refusal == engine.Accepted:
	case j.first != nil && overrideRefusals[refusal] != 0:
		w.reached[fmt.Sprint("override refused with ", overrideRefusals[refusal])]++
		return overrideRefusals[refusal], nil
	case refusal == engine.Taken:
		w.reached["request refused as its id is taken"]++
		return http.StatusUnprocessableEntity, nil
	case refusal == engine.TooOld, refusal == engine.TooNew, bounded && (refusal == engine.NotDue || refusal == engine.Expired):
		if j.record != nil {
			w.reached["resend refused after its record expired"]++
		}
		return http.StatusUnprocessableEntity, nil
	default:
		w.fail("task %s met refusal %d", j.ID, refusal)
	}
	record := w.decodeRecord(answer.Record)
	if record.Fault != "" {
		w.fail("task %s/%s met a fault in the rules: %s", j.Tenant, j.ID, record.Fault)
	}
	if !j.final {
		j.record = record
		w.noteAdmission(j)
	}
	if j.first != nil {
		w.reached["override seen "+record.State]++
	}
	if record.Parked {
		w.reached["task seen parked"]++
	}
	if record.Inherited && record.EndedMs != 0 {
		w.reached["parked task seen to end in another cell"]++
	}
	switch record.State {
	case inDoubt:
		w.reached["task seen in doubt"]++
		return http.StatusAccepted, answer.Record
	case pending:
		return http.StatusAccepted, answer.Record
	case engine.Failed:
		return http.StatusFailedDependency, answer.Record
	}
	return http.StatusOK, answer.Record
}

// place resends the job, to any replica, until it is final.
func (w *world) place(j *job) {
	if j.dropped {
		return
	}
	replicas := slices.DeleteFunc(slices.Clone(j.cell.replicas), func(r *replicaNode) bool { return slices.Contains(j.avoids, r) })
	w.put(j, oneOf(w.random, replicas...), w.patience(), func() {
		if !j.final {
			w.after(w.between(20*ms, 600*ms), func() { w.place(j) })
		}
	})
}

func (w *world) patience() time.Duration {
	if w.setup.slowDisksOnly || w.setup.patientClients {
		return 10 * time.Second // The API's default. A client that won't wait for one commit hears nothing.
	}
	return oneOf(w.random, 50*ms, 500*ms, time.Second, time.Second)
}

// get reads the job's record.
func (w *world) get(j *job, r *replicaNode) {
	var record []byte
	request := &replica.Request{Read: func(e *engine.Engine, _ uint64) bool {
		record = e.Record(j.Tenant, j.ID)
		return !e.IsUndated(j.Tenant, j.ID) // The service waits for that too.
	}}
	w.attempt(j, r, workload.Get, request, w.patience(), func(_ *replica.Answer, line *workload.Attempt) {
		if line.HTTP, line.Record = http.StatusOK, record; record == nil {
			line.HTTP = http.StatusNotFound
		}
	}, w.following(j, w.get))
}

// read makes the workload's own read. If it has none, the job's record will do.
func (w *world) read(j *job, r *replicaNode) {
	if w.load.Read == nil {
		w.get(j, r)
		return
	}
	var answer any
	request := &replica.Request{Read: func(e *engine.Engine, position uint64) (ready bool) {
		var err error
		if answer, ready, err = w.load.Read(e, j.Request, position); err != nil {
			w.fail("%v", err)
		}
		return ready
	}}
	w.attempt(j, r, workload.Read, request, w.patience(), func(_ *replica.Answer, line *workload.Attempt) {
		line.HTTP, line.Answer = http.StatusOK, answer
	}, w.following(j, w.read))
}

// following repeats a read that was redirected. A loop of redirects that did not
// end would keep the world from ever coming to rest.
func (w *world) following(j *job, read func(*job, *replicaNode)) func(status int) {
	return func(status int) {
		if status == http.StatusTemporaryRedirect {
			read(j, oneOf(w.random, j.cell.replicas...))
		}
	}
}

func (w *world) notePutOff(j *job, by *replicaNode) {
	if w.healed && !slices.Contains(j.putOffBy, by) {
		j.putOffBy = append(j.putOffBy, by)
	}
}
