package sim

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/pharmacy"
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
		r.do(func() {
			r.core.Submit(request)
			r.after(wait, func() { r.core.Hurry(request) })
			r.after(wait+250*ms, func() { r.core.Cancel(request) })
		})
	})
}

// attempt is one HTTP exchange, and one line of the history. Respond is the part
// of the API that depends on the operation. A redirect changes the order's cell.
func (w *world) attempt(o *order, r *replicaNode, line history.Attempt, request *replica.Request, wait time.Duration,
	respond func(*replica.Answer) (status int, body any), done func(status int),
) {
	line.StartUS = w.clock().UnixMicro()
	line.DueUS, request.Tenant = line.StartUS, line.Request.Hospital
	request.OwnedOnly = true
	w.ask(r, request, wait, func(answer *replica.Answer) {
		var body any
		switch {
		case answer == nil:
		case answer.Unavailable, answer.Refusal == engine.Moving, answer.Refusal == engine.Halted:
			line.HTTP = http.StatusServiceUnavailable
		case answer.Refusal == engine.Overloaded:
			line.HTTP = http.StatusTooManyRequests
		case answer.Refusal == engine.Elsewhere:
			w.reached["request redirected"]++
			line.HTTP, o.cell = http.StatusTemporaryRedirect, w.cell(answer.Cell)
		default:
			line.HTTP, body = respond(answer)
		}
		var err error
		if line.Body, err = json.Marshal(body); err != nil {
			w.fail("encoding an answer: %v", err)
		}
		line.EndUS = w.clock().UnixMicro()
		w.attempts = append(w.attempts, line)
		w.witness(line.Body)
		if w.trace != nil {
			w.logf("%s answers %s %v with %d %s", r, line.Op, line.Request, line.HTTP, line.Body)
		}
		done(line.HTTP)
	})
}

func (w *world) decodeRecord(encoded []byte) *pharmacy.Record {
	record, err := pharmacy.DecodeRecord(encoded)
	if err != nil {
		w.fail("decoding a record: %v", err)
		return &pharmacy.Record{}
	}
	return record
}

// An order is one that a client means to place, and what it has heard of it.
type order struct {
	history.Request
	cell *cell
	// avoids has the replicas that its client never places it at.
	avoids []*replicaNode
	// sentAt is the true time of its first attempt.
	sentAt time.Time
	// status is that of the latest attempt, and record the latest up to the final one.
	status int
	record *pharmacy.Record
	// final says that its client has no more reason to resend it.
	final bool
	// dropped says that its client has been told never to send it again.
	dropped bool
}

// put makes one attempt to place the order.
func (w *world) put(o *order, r *replicaNode, wait time.Duration, done func()) {
	admit, err := pharmacy.Order{
		Hospital: o.Hospital, OrderID: o.OrderID, Patient: o.Patient, Cabinet: o.Cabinet,
		Drug: o.Drug, Quantity: int64(o.Quantity), OrderedAt: o.OrderedAt,
	}.Admit()
	if err != nil {
		panic(err)
	}
	request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Admit{Admit: admit}}}
	sentAt := w.clock()
	o.sentAt = cmp.Or(o.sentAt, sentAt)
	respond := func(answer *replica.Answer) (int, any) {
		w.checkRefusedDate(o, r, answer.Refusal, sentAt)
		return w.respondToPut(o, answer)
	}
	w.attempt(o, r, history.Attempt{Op: "order", Request: o.Request}, request, wait, respond, func(status int) {
		o.status = status
		switch status {
		case http.StatusOK, http.StatusFailedDependency, http.StatusUnprocessableEntity:
			o.final = true
		case http.StatusTooManyRequests:
			w.reached["order refused as overload"]++
		}
		done()
	})
}

func (w *world) respondToPut(o *order, answer *replica.Answer) (status int, body any) {
	switch answer.Refusal {
	case engine.Accepted:
	case engine.Taken:
		w.reached["order refused as its id is taken"]++
		return http.StatusUnprocessableEntity, nil
	case engine.TooOld, engine.TooNew:
		if o.record != nil {
			w.reached["resend refused after its record expired"]++
		}
		return http.StatusUnprocessableEntity, nil
	default:
		w.fail("order %s met refusal %d", o.OrderID, answer.Refusal)
	}
	record := w.decodeRecord(answer.Record)
	if !o.final {
		o.record = record
		w.noteAdmission(o)
	}
	switch record.State {
	case pharmacy.Dispensed, pharmacy.Rejected:
		return http.StatusOK, record
	case engine.Failed:
		return http.StatusFailedDependency, map[string]any{"order": record}
	case pharmacy.InDoubt:
		w.reached["order seen in doubt"]++
	}
	return http.StatusAccepted, record
}

// place resends the order, to any replica, until it is final.
func (w *world) place(o *order) {
	if o.dropped {
		return
	}
	replicas := slices.DeleteFunc(slices.Clone(o.cell.replicas), func(r *replicaNode) bool { return slices.Contains(o.avoids, r) })
	w.put(o, oneOf(w.random, replicas...), w.patience(), func() {
		if !o.final {
			w.after(w.between(20*ms, 600*ms), func() { w.place(o) })
		}
	})
}

func (w *world) patience() time.Duration {
	return oneOf(w.random, 50*ms, 500*ms, time.Second, time.Second)
}

// get reads the order's record.
func (w *world) get(o *order, r *replicaNode) {
	var record []byte
	request := &replica.Request{Read: func(e *engine.Engine, _ uint64) bool {
		record = e.Record(o.Hospital, o.OrderID)
		return true
	}}
	line := history.Attempt{Op: "get", Request: history.Request{Hospital: o.Hospital, OrderID: o.OrderID}}
	w.attempt(o, r, line, request, w.patience(), func(*replica.Answer) (int, any) {
		if record == nil {
			return http.StatusNotFound, nil
		}
		return http.StatusOK, w.decodeRecord(record)
	}, w.following(o, w.get))
}

// following repeats a read that was redirected. A loop of redirects that did not
// end would keep the world from ever coming to rest.
func (w *world) following(o *order, read func(*order, *replicaNode)) func(status int) {
	return func(status int) {
		if status == http.StatusTemporaryRedirect {
			read(o, oneOf(w.random, o.cell.replicas...))
		}
	}
}

// readDoses reads the doses of the order's patient.
// dosesOf returns those of the order's patient, or nil if the read must wait.
func (w *world) dosesOf(e *engine.Engine, o *order, position uint64) *pharmacy.Doses {
	chart := pharmacy.ReadChart(e, o.Hospital, o.Patient, position)
	if chart == nil {
		return nil
	}
	doses, err := chart.Doses()
	if err != nil {
		w.fail("%v", err)
	}
	return doses
}

func (w *world) readDoses(o *order, r *replicaNode) {
	var doses *pharmacy.Doses
	request := &replica.Request{Read: func(e *engine.Engine, position uint64) bool {
		doses = w.dosesOf(e, o, position)
		return doses != nil
	}}
	line := history.Attempt{Op: "doses", Request: history.Request{Hospital: o.Hospital, Patient: o.Patient}}
	w.attempt(o, r, line, request, w.patience(), func(*replica.Answer) (int, any) { return http.StatusOK, doses }, w.following(o, w.readDoses))
}
