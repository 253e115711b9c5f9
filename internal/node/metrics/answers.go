package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/encoding/protowire"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// The outcomes of an attempt to submit a task, beside the results of a record.
const (
	unfinished  = "unfinished"
	overloaded  = "overloaded"
	unavailable = "unavailable"
	refused     = "refused"
)

// Answers counts what a replica answers to tasks, at whichever front door. It is
// the only metric that a task pays for, and it allocates nothing.
type Answers struct {
	counts    *prometheus.CounterVec
	byOutcome map[string]prometheus.Counter
	waits     prometheus.Histogram
}

// NewAnswers starts every count at zero, so that the first of a kind shows as a rise.
func NewAnswers(definition *app.Definition) *Answers {
	a := &Answers{
		counts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: fullName(definition, "{task}_answers_total"), Help: definition.Say("This replica's answers to well-formed {task}s, resends included."),
		}, []string{"outcome"}),
		byOutcome: map[string]prometheus.Counter{},
		waits: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: fullName(definition, "{task}_wait_seconds"), Help: definition.Say("How long this replica's clients waited for the record of a {task} that had not failed."),
			Buckets: []float64{.01, .05, .1, .2, .3, .4, .5, .6, .7, .85, 1, 1.5, 2.5, 5, 10, 30},
		}),
	}
	for _, outcome := range []string{definition.Done, engine.Rejected, engine.Failed, engine.ReasonCancelled, unfinished, overloaded, unavailable, refused} {
		a.byOutcome[outcome] = a.counts.WithLabelValues(outcome)
	}
	return a
}

// Count takes the answer to an admission. It is safe for concurrent use.
func (a *Answers) Count(answer replica.Answer, waited time.Duration) {
	switch {
	case answer.Unavailable:
		a.byOutcome[unavailable].Inc()
	case answer.Refusal == engine.Overloaded:
		a.byOutcome[overloaded].Inc()
	case answer.Record == nil:
		a.byOutcome[refused].Inc()
	default:
		result, reason := outcomeIn(answer.Record)
		counter, ended := a.byOutcome[string(result)]
		failed := string(result) == engine.Failed
		if !ended {
			counter = a.byOutcome[unfinished]
		} else if failed && string(reason) == engine.ReasonCancelled {
			counter = a.byOutcome[engine.ReasonCancelled]
		}
		counter.Inc()
		if !failed { // To fail at once is no short wait.
			a.waits.Observe(waited.Seconds())
		}
	}
}

var (
	taskFields  = new(wire.Task).ProtoReflect().Descriptor().Fields()
	endedField  = taskFields.ByName("ended_ms").Number()
	resultField = taskFields.ByName("result").Number()
	reasonField = taskFields.ByName("reason").Number()
)

// outcomeIn picks two fields out of an encoded wire.Task, which spares each task a
// second decoding. It returns nil unless the task has ended.
func outcomeIn(record []byte) (result, reason []byte) {
	ended := false
	for len(record) > 0 {
		number, _, length := protowire.ConsumeField(record)
		if length < 0 {
			return nil, nil
		}
		ended = ended || number == endedField
		switch number {
		case resultField:
			result, _ = protowire.ConsumeBytes(record[protowire.SizeTag(number):])
		case reasonField:
			reason, _ = protowire.ConsumeBytes(record[protowire.SizeTag(number):])
		}
		record = record[length:]
	}
	if !ended {
		return nil, nil
	}
	return result, reason
}
