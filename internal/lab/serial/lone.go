package serial

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A lone machine runs one task at a time. Each task gets a new engine, whose clock stands
// at the task's admission, so nothing passes from one to the next but the stored state
// and the count of positions. No lane, wait, checkpoint or move comes into play.
type lone struct {
	app    *app.Definition
	window time.Duration
	disk   disk
	// lastPosition counts the tasks that it has run. A history is in the order of their positions.
	lastPosition uint64
	// eras say where the entries of histories are on the disk.
	eras *wire.Eras
	// forgetful says that replies are decoded anew for each run of the rules, as after a restart.
	forgetful bool
}

// Submission is a request, and the time of its admission.
type Submission struct {
	Tenant, ID string
	Request    []byte
	At         time.Time
	// Waives has, for an override, the reasons for which it is not rejected.
	Waives []string
	// first is the encoded wire.Task that it overrides, if that is known.
	first   []byte
	stamped bool
	subject *wire.Subject
}

type disk struct {
	values  map[string][]byte
	archive *archive.InMemory
}

func newDisk() disk {
	return disk{map[string][]byte{}, archive.OpenInMemory(archive.Memory{}, archive.SegmentItems)}
}

// Archive implements engine.Disk.
func (d disk) Archive() *archive.Version { return d.archive.Version() }

// Get implements engine.Disk.
func (d disk) Get(key string) ([]byte, error) { return d.values[key], nil }

// Next implements engine.Disk.
func (disk) Next(string) (string, error) { return "", errors.New("a lone machine moves no tenant") }

func (l *lone) start(rules engine.Rules, now time.Time) (*engine.Engine, error) {
	const centuryMS = 100 * 365 * 24 * 3_600_000
	e, err := engine.Restore("lone", rules, l.disk, wire.Marshal(&wire.EngineState{LastPosition: l.lastPosition, Eras: l.eras}))
	if err != nil {
		return nil, err
	}
	e.Begin(&wire.Entry{
		FirstVersion: &wire.CellVersion{Library: wire.NewestLibrary, Rules: rules.Version()},
		Settings:     &wire.Settings{WindowMs: l.window.Milliseconds(), DeadlineMs: centuryMS, RetentionMs: 2 * centuryMS, MaxInFlight: 1024, CallTicks: 1},
		TickMs:       now.UnixMilli(), Clocks: slices.Repeat([]*wire.ClockReading{{WallMs: now.UnixMilli()}}, 5),
	})
	for _, system := range l.app.Systems() {
		e.Apply(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: system, Number: 1, Nonce: 1, Ordered: true}}})
	}
	return e, nil
}

// run takes a task to its end. perform is given each call, and returns its reply.
func (l *lone) run(s Submission, perform func(call string, request []byte) ([]byte, error)) (*Record, error) {
	e, err := l.start(admitted{l.app.Rules, s.stamped, l.forgetful, s.Waives, s.first, s.subject}, s.At)
	if err != nil {
		return nil, err
	}
	admit := &wire.Admit{Tenant: s.Tenant, Id: s.ID, Request: s.Request}
	if refusal := e.Apply(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}}).Refusal; refusal != engine.Accepted {
		return nil, fmt.Errorf("is not admitted in the serial run (refusal %d)", refusal)
	}
	for answered := map[string]bool{}; ; {
		e.Run()
		vote := l.nextCall(e, answered)
		if vote == nil {
			break
		}
		reply, err := perform(callid.Name(vote.Call), vote.Request)
		if err != nil {
			return nil, err
		}
		answered[vote.Call] = true
		e.Apply(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: vote.Call, Body: reply}}})
	}
	if err := l.finish(e); err != nil {
		return nil, err
	}
	return DecodeRecord(l.app, e.Record(s.Tenant, s.ID))
}

// finish keeps what the engine has stored.
func (l *lone) finish(e *engine.Engine) error {
	e.End()
	saved, writes := e.Save()
	state := &wire.EngineState{}
	if err := state.UnmarshalVT(saved); err != nil {
		return err
	}
	l.lastPosition, l.eras = state.LastPosition, state.Eras
	writes, batches := table.SplitWrites(writes)
	l.disk.archive.Commit(batches)
	for _, write := range writes {
		l.disk.values[write.Key] = write.Value
	}
	return nil
}

func (l *lone) nextCall(e *engine.Engine, answered map[string]bool) *batch.Vote {
	for system := range e.Systems() {
		for _, vote := range e.Epoch(system).Stream() {
			if !answered[vote.Call] {
				return vote
			}
		}
	}
	return nil
}

// stored returns a value as a reader at that time would see it.
func (l *lone) stored(tenant string, claim engine.Claim, now time.Time) ([]byte, error) {
	e, err := l.start(l.app.Rules, now)
	if err != nil {
		return nil, err
	}
	reading, _ := e.Read(tenant, claim, l.lastPosition)
	return e.Value(reading), e.Err()
}

// admitted are the rules for a request that a cell has already let in. Its dates are not
// checked again, because the cell may rightly have gone by its replicas' clocks as well.
type admitted struct {
	engine.Rules
	stamped, forgetful bool
	waives             []string
	first              []byte
	subject            *wire.Subject
}

// Start implements engine.Rules.
func (a admitted) Start(request []byte) (engine.Program, error) {
	program, err := a.Rules.Start(request)
	if err != nil {
		return nil, err
	}
	program.Plan().Undated, program.Plan().Validity = true, engine.Validity{}
	return admittedProgram{program, a}, nil
}

type admittedProgram struct {
	engine.Program
	rules admitted
}

// Date implements engine.Program.
func (p admittedProgram) Date(nowMS int64) []byte {
	if p.rules.stamped {
		return nil
	}
	return p.Program.Date(nowMS)
}

// Receive implements engine.Program.
func (p admittedProgram) Receive(known identity.Arrival) []byte {
	if p.rules.stamped {
		return nil
	}
	return p.Program.Receive(known)
}

// Run implements engine.Program.
func (p admittedProgram) Run(task *engine.Task) engine.Outcome {
	for i := range p.rules.Calls() {
		if _, reply := task.Progress(i); p.rules.forgetful && len(reply) > 0 {
			p.Take(task.Slot(), i, reply)
		}
	}
	task.GoBy(p.rules.subject)
	task.Overriding = &wire.Overriding{Waived: p.rules.waives, First: p.rules.first}
	return p.Program.Run(task)
}
