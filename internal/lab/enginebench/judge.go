package enginebench

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// A judge holds each task against the serial run, which has outside systems of its own.
// It works beside the world, and keeps only the tasks that have ended ahead of their turn.
type judge struct {
	subject  Subject
	settings *wire.Settings
	models   map[string]outside.Model
	dockets  chan docket
	finish   func() error
	verdict  atomic.Pointer[error]

	// position is the last that has been judged. The others have the tasks and reads beyond it.
	position uint64
	tasks    map[uint64]*task
	reads    map[uint64][]historyRead
	checked  int
	// hash covers each record as a client sees it, in the order that they ended.
	hash *xxhash.Digest
}

// A docket is what one entry gave.
type docket struct {
	atMS  int64
	ended []*task
	reads []historyRead
}

type historyRead struct {
	read
	sinceMS int64
	entries []engine.Entry
}

func startJudge(subject Subject, settings *wire.Settings, position uint64) *judge {
	j := &judge{
		subject: subject, settings: settings, models: map[string]outside.Model{}, dockets: make(chan docket, 256),
		position: position, tasks: map[uint64]*task{}, reads: map[uint64][]historyRead{}, hash: xxhash.New(),
	}
	for _, system := range subject.Workload.App.Systems() {
		j.models[system] = subject.Workload.Model(system, supply)
	}
	var working sync.WaitGroup
	working.Go(func() {
		for d := range j.dockets {
			if j.err() != nil {
				continue
			}
			if err := j.hear(d); err != nil {
				j.verdict.Store(&err)
			}
		}
	})
	j.finish = sync.OnceValue(func() error {
		close(j.dockets)
		working.Wait()
		return j.err()
	})
	return j
}

func (j *judge) err() error {
	if err := j.verdict.Load(); err != nil {
		return *err
	}
	return nil
}

// checkComplete follows finish, once every task has ended.
func (j *judge) checkComplete() error {
	if len(j.tasks) > 0 || len(j.reads) > 0 {
		return fmt.Errorf("no task has position %d, though there are later ones", j.position+1)
	}
	return nil
}

func (j *judge) hear(d docket) error {
	for _, r := range d.reads {
		at := max(r.position, j.position)
		j.reads[at] = append(j.reads[at], r)
	}
	for _, t := range d.ended {
		if err := j.enrol(t); err != nil {
			return err
		}
	}
	const forgetEveryMS = 10_000
	if d.atMS%forgetEveryMS == 0 {
		j.subject.Serial.Forget(d.atMS - j.settings.WindowMs - j.settings.DeadlineMs)
	}
	for {
		for _, r := range j.reads[j.position] {
			if err := j.subject.Serial.CheckHistory(r.tenant, r.history, r.position, r.sinceMS, r.entries); err != nil {
				return fmt.Errorf("the %s of %s/%s at position %d: %w", r.history.State, r.tenant, r.history.Key, r.position, err)
			}
		}
		delete(j.reads, j.position)
		next := j.tasks[j.position+1]
		if next == nil {
			return nil
		}
		j.position++
		delete(j.tasks, j.position)
		if err := j.try(next); err != nil {
			return err
		}
	}
}

func (j *judge) enrol(t *task) error {
	shown, err := t.record.MarshalJSON()
	_, _ = j.hash.Write(shown)
	switch position := t.record.Position; {
	case err != nil:
		return err
	case position == 0: // It has read no state, and made no call that changes anything.
		return j.try(t)
	case position <= j.position || j.tasks[position] != nil:
		return fmt.Errorf("two tasks have position %d", position)
	default:
		j.tasks[position] = t
		return nil
	}
}

func (j *judge) try(t *task) error {
	window := time.Duration(j.settings.WindowMs) * time.Millisecond
	want, err := j.subject.Serial.Run(t.request, t.record, window, func(call string, request []byte) ([]byte, error) { return j.perform(t, call, request) })
	if got := (engine.Outcome{Result: t.record.Result, Reason: t.record.Reason}); got.Result == engine.Failed || err == nil && got != want {
		err = fmt.Errorf("it ended as %v, and in the serial run as %v", got, want)
	}
	for _, call := range t.calls {
		if call.request != nil {
			err = cmp.Or(err, fmt.Errorf("it sent %s, which the serial run does not", call.request))
		}
	}
	if j.checked++; err != nil {
		return fmt.Errorf("%s/%s: %w", t.request.Tenant, t.request.ID, err)
	}
	return nil
}

// perform makes a call of the serial run, and strikes out the task's own if that is the same.
func (j *judge) perform(t *task, call string, request []byte) ([]byte, error) {
	index, _ := engine.FindCall(j.subject.Workload.App.Rules, call)
	made := t.calls[index]
	t.calls[index] = performed{}
	reply, err := ask(j.models[callid.System(call)], request)
	switch {
	case err != nil:
		return nil, err
	case !bytes.Equal(request, made.request) || !bytes.Equal(reply, made.reply):
		return nil, fmt.Errorf("its call to %s was %#q and got %#q, but in the serial run %#q got %#q", call, made.request, made.reply, request, reply)
	case !bytes.Equal(t.record.Calls[index].Reply, made.sent):
		return nil, fmt.Errorf("its record has %#q from %s, which sent %#q", t.record.Calls[index].Reply, call, made.sent)
	}
	return made.sent, nil
}
