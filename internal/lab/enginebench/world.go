package enginebench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/workload"
)

const (
	entryMS, tickMS, checkpointMS = 2, 100, 1000
	// lagEntries are sent before the answer to an earlier one is read. So both processes work at
	// once, and what the world knows at each entry does not depend on which is quicker.
	lagEntries = 4
)

// The world is all of a cell but its engine and store: the log, the clients and the outside systems.
type world struct {
	Options
	ctx      context.Context
	subject  Subject
	settings *wire.Settings
	past     *past
	engine   *process
	outside  *systems
	judge    *judge
	random   *rand.Rand

	// traffic is nil between stretches. next is its first event that is not yet due.
	traffic     func() (Event, bool)
	stopTraffic func()
	next        Event
	startMS     int64

	// unanswered has what was asked with each entry, oldest first.
	unanswered []questions
	// waiting has the reads of histories that must be made again.
	waiting  []question
	live     map[name]*task
	admitted int
	tally    tally
}

type name struct{ tenant, id string }

// A task is in flight, or waits for the judge.
type task struct {
	request workload.Request
	// calls has one for each that the rules declare.
	calls  []performed
	record *record.Record
}

// A question is a request or a read, with what the answer must be.
type question struct {
	read
	isNew bool
	// shown, unless zero, is the hash of the record.
	shown uint64
}

type questions struct {
	atMS            int64
	requests, reads []question
}

// A tally is of the entries that are measured.
type tally struct {
	entries, inFlight, ended, logBytes int
	old, histories, historyEntries     int
	outcomes                           map[engine.Outcome]int
}

func newWorld(ctx context.Context, subject Subject, o Options, settings *wire.Settings, past *past) *world {
	return &world{
		Options: o, ctx: ctx, subject: subject, settings: settings, past: past, live: map[name]*task{},
		outside: newSystems(subject.Workload, past.Voted), judge: startJudge(subject, settings, past.Position),
	}
}

// close returns what the judge has found.
func (w *world) close() error {
	w.endStretch()
	if w.engine != nil {
		w.engine.kill()
	}
	return w.judge.finish()
}

func (w *world) startEngine() (took time.Duration, err error) {
	began := time.Now()
	w.engine, err = startProcess(w.ctx, w.Args, w.Dir)
	return time.Since(began), err
}

func (w *world) beginStretch() {
	w.past.Stretches++
	w.random, w.startMS = rand.New(rand.NewPCG(w.Seed, w.past.Stretches)), w.past.NowMS
	w.traffic, w.stopTraffic = iter.Pull(w.subject.Traffic(Stretch{
		Seed: w.random.Uint64(), Start: time.UnixMilli(w.startMS).UTC(), Rate: w.rate(w.subject), Window: time.Duration(w.settings.WindowMs) * time.Millisecond,
	}))
	w.next, _ = w.traffic()
}

func (w *world) endStretch() {
	if w.traffic != nil {
		w.stopTraffic()
		w.traffic = nil
	}
}

// play takes whole seconds, and so ends with a checkpoint.
func (w *world) play(length time.Duration) error {
	for range length.Milliseconds() / entryMS {
		if err := w.step(); err != nil {
			return err
		}
	}
	return w.judge.err()
}

// drain lets every task end, and closes the store.
func (w *world) drain() error {
	w.endStretch()
	for limitMS := w.past.NowMS + 2*w.settings.DeadlineMs; len(w.live) > 0 || len(w.waiting) > 0; {
		if w.past.NowMS > limitMS {
			return fmt.Errorf("%d tasks and %d reads never end", len(w.live), len(w.waiting))
		}
		if err := w.play(time.Second); err != nil {
			return err
		}
		if err := w.catchUp(0); err != nil {
			return err
		}
	}
	return cmp.Or(w.engine.tell(frame(nil).number(closeFrame)), w.engine.wait())
}

func (w *world) step() error {
	w.past.NowMS += entryMS
	nowMS := w.past.NowMS
	e := entry{stampMS: nowMS, tick: nowMS%tickMS == 0, reports: w.outside.reports(nowMS)}
	asked := &questions{reads: w.waiting}
	w.waiting = nil
	ask := func(op workload.Op, request workload.Request, q question) {
		if q.tenant, q.id = request.Tenant, request.ID; op == workload.Submit {
			e.requests, asked.requests = append(e.requests, request), append(asked.requests, q)
		} else {
			asked.reads = append(asked.reads, q)
		}
	}
	for ; w.traffic != nil && w.startMS+w.next.At.Milliseconds() < nowMS; w.next, _ = w.traffic() {
		isNew := w.next.Op == workload.Submit && !w.next.Resend
		if request := w.next.Request; isNew {
			w.live[name{request.Tenant, request.ID}] = &task{request: request, calls: make([]performed, len(w.subject.Workload.App.Rules.Calls()))}
			w.admitted++
		}
		ask(w.next.Op, w.next.Request, question{read: read{history: w.next.History}, isNew: isNew})
	}
	for _, v := range w.past.Visits[nowMS] {
		ask(workload.Get, workload.Request{Tenant: v.Tenant, ID: v.ID}, question{shown: v.Shown})
	}
	delete(w.past.Visits, nowMS)
	return w.send(e, asked, nowMS%checkpointMS == 0)
}

func (w *world) send(e entry, asked *questions, checkpoint bool) error {
	asked = cmp.Or(asked, &questions{})
	asked.atMS = e.stampMS
	asked.requests = append(make([]question, len(e.founding)), asked.requests...)
	data := e.encode()
	f := frame(nil).number(applyFrame).bytes(data).flag(checkpoint)
	for _, q := range asked.reads {
		f = q.appendTo(f)
	}
	w.unanswered = append(w.unanswered, *asked)
	w.tally.logBytes += len(data)
	if err := w.engine.tell(f); err != nil {
		return err
	}
	return w.catchUp(lagEntries)
}

// catchUp takes the engine's answers, to all but so many entries.
func (w *world) catchUp(but int) error {
	for ; len(w.unanswered) > but; w.unanswered = w.unanswered[1:] {
		f, err := w.engine.next()
		if err == nil {
			err = w.take(f, w.unanswered[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *world) mark(request markRequest) (m mark, err error) {
	encoded, err := json.Marshal(request)
	if err = cmp.Or(err, w.catchUp(0)); err == nil {
		err = w.engine.tell(append(frame(nil).number(markFrame), encoded...))
	}
	if err != nil {
		return m, err
	}
	f, err := w.engine.next()
	if err == nil {
		err = json.Unmarshal(f, &m)
	}
	return m, err
}
