package oncetest

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/serial"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/once"
)

// A subject is an application under test, fitted to the simulator.
type subject[R any] struct {
	load     *workload.Workload
	generate func(Draw) R
	// changed is the first change that any of its functions was seen to make to a request.
	changed atomic.Pointer[error]
}

// newSubject returns an error for all that is wrong even with no replicas and no faults.
func newSubject[R any](app *once.App[R], generate func(Draw) R) (*subject[R], error) {
	s := &subject[R]{generate: generate}
	definition := s.watched(*app).Definition()
	if len(app.Calls) == 0 {
		return nil, errors.New("the App has no Calls, and the simulator needs an outside system")
	}
	if err := checkStandins(definition); err != nil {
		return nil, err
	}
	s.load = &workload.Workload{
		App:   definition,
		Model: func(system string, _ int) outside.Model { return definition.Standins[system](nil) },
		Draw: func(at workload.Occasion) workload.Request {
			return s.draw(at, at.Tenants[at.Random.IntN(len(at.Tenants))])
		},
		Rival: s.rival,
		Audit: func(run workload.Evidence) (map[string]int, error) { return serial.Audit(s.load, run) },
		Chain: len(app.Calls) + 1,
	}
	err := s.rehearse()
	return s, cmp.Or(s.changedRequest(), err)
}

func checkStandins(definition *app.Definition) error {
	for _, system := range definition.Systems() {
		if definition.Standins[system] == nil {
			return fmt.Errorf("App.Standins has none for the system %q: see once.NewStandin", system)
		}
	}
	return nil
}

// occasions are always the same. They span every hour of the day, and outlast a history's window.
func occasions(definition *app.Definition) iter.Seq[Draw] {
	const tasks = 300
	return func(yield func(Draw) bool) {
		at := Draw{Rand: rand.New(rand.NewPCG(1, 1)), Now: time.Date(2027, time.January, 4, 8, 0, 0, 0, time.UTC), Tenant: definition.Words.Tenant[:1] + "0"}
		for i := range tasks {
			if at.Now, at.ID = at.Now.Add(10*time.Minute), fmt.Sprint(definition.Words.Task[:1], i); !yield(at) {
				return
			}
		}
	}
}

// rehearse also finds out whether the requests are dated.
func (s *subject[R]) rehearse() error {
	const window = 24 * time.Hour
	rules := s.load.App.Rules
	var submissions []serial.Submission
	for at := range occasions(s.load.App) {
		request := s.draw(workload.Occasion{Random: at.Rand, Now: at.Now, ID: at.ID}, at.Tenant)
		program, err := rules.Start(request.Stored)
		if err == nil {
			err = program.Check()
		}
		if err != nil {
			return fmt.Errorf("the App refuses a request that the generator made, %+v: %w", request.Own, err)
		}
		// A date that the cell stamps on is a new one at each resend.
		s.load.Undated = s.load.Undated || program.Plan().Undated || program.Date(at.Now.UnixMilli()) != nil
		submissions = append(submissions, serial.Submission{Tenant: at.Tenant, ID: at.ID, Request: request.Stored, At: at.Now})
	}
	return serial.Rehearse(s.load.App, window, submissions)
}

func (s *subject[R]) draw(at workload.Occasion, tenant string) workload.Request {
	request := s.generate(Draw{at.Random, at.Now, tenant, at.ID})
	return workload.Request{Tenant: tenant, ID: at.ID, Stored: encode(&request), Own: request}
}

// rival needs the date of the first. With a later one, it would rightly be a new request
// once the first had expired.
func (s *subject[R]) rival(first workload.Request, of workload.Occasion) (workload.Request, bool) {
	rival := s.draw(of, first.Tenant)
	a, errA := s.load.App.Rules.Start(first.Stored)
	b, errB := s.load.App.Rules.Start(rival.Stored)
	return rival, errA == nil && errB == nil && b.Check() == nil && a.Plan().DatedNS == b.Plan().DatedNS && !a.Same(b)
}

// watched returns a copy of the application that notices changes to a request. The library
// forgets such a change, which is seldom what its author meant.
func (s *subject[R]) watched(app once.App[R]) *once.App[R] {
	if run := app.Run; run != nil {
		app.Run = func(task *once.Task, request R) error {
			defer s.watch("Run", &request)()
			return run(task, request)
		}
	}
	if plan := app.Plan; plan != nil {
		app.Plan = func(p *once.Plan, request R) {
			defer s.watch("Plan", &request)()
			plan(p, request)
		}
	}
	if check := app.Check; check != nil {
		app.Check = func(request R) error {
			defer s.watch("Check", &request)()
			return check(request)
		}
	}
	return &app
}

func (s *subject[R]) watch(function string, request *R) (end func()) {
	before := encode(request)
	return func() {
		if after := encode(request); !bytes.Equal(before, after) {
			s.changed.CompareAndSwap(nil, new(fmt.Errorf(
				"the App's %s changed its request from %#q to %#q. The rules are run more than once, so copy a slice or a map before you change it", function, before, after)))
		}
	}
}

func (s *subject[R]) changedRequest() error {
	if err := s.changed.Load(); err != nil {
		return *err
	}
	return nil
}

type binary interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

func decode[R any](encoded []byte, request *R) error {
	if own, ok := any(request).(binary); ok {
		return own.UnmarshalBinary(encoded)
	}
	return json.Unmarshal(encoded, request)
}

// encode gives a request's stored form, as [once.App] describes it.
func encode[R any](request *R) (encoded []byte) {
	var err error
	if own, ok := any(request).(binary); ok {
		encoded, err = own.AppendBinary(nil)
	} else {
		encoded, err = json.Marshal(request)
	}
	if err != nil {
		panic(fmt.Sprintf("oncetest: a request can't be encoded: %v", err))
	}
	return encoded
}
