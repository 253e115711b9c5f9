package sim

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
)

var errMoverDied = errors.New("the mover died")

// A moverRun is one run of `unidose move`, or of `unidose unfence`. The real mover runs as a coroutine, so
// the world still has a single thread.
type moverRun struct {
	w *world
	// suspend returns to the world until resume is called. It reports false if the
	// world has ended.
	suspend      func(struct{}) bool
	resume, stop func()
	// mortality is its chance of dying at each request, and dozing that of stalling.
	mortality, dozing float64
	dead              bool
}

// runMover runs one command, and calls done with its result.
func (w *world) runMover(run *moverRun, tenant string, command func(mover.Mover) error, done func(error)) {
	m := mover.Mover{App: w.load.App, Cells: run, Tenant: tenant, Say: func(format string, args ...any) {
		w.logf("a mover of %s: %s", tenant, fmt.Sprintf(format, args...))
	}, Copied: func(mover.Progress) {}, Untold: func(string, error) {}}
	var err error
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		run.suspend = yield
		err = command(m)
	})
	run.w, run.stop = w, stop
	run.resume = func() {
		if _, running := next(); !running {
			w.logf("a mover of %s ends with %v", tenant, err)
			w.movers = slices.DeleteFunc(w.movers, func(other *moverRun) bool { return other == run })
			done(err)
		}
	}
	w.movers = append(w.movers, run)
	run.resume()
}

func (m *moverRun) await(begin func(resume func())) error {
	if !m.dead {
		begin(m.resume)
		m.dead = !m.suspend(struct{}{}) || m.dead // It may have been killed meanwhile.
	}
	if m.dead {
		return errMoverDied
	}
	return nil
}

// Pause implements mover.Cells.
func (m *moverRun) Pause(_ context.Context, d time.Duration) error {
	return m.await(func(resume func()) { m.w.after(d, resume) })
}

// ask resends until a replica of the cell answers, or the mover dies.
func (m *moverRun) ask(ctx context.Context, name string, template replica.Request) error {
	w := m.w
	for {
		if m.dead = m.dead || !w.healed && w.chance(m.mortality); !m.dead && !w.healed && w.chance(m.dozing) {
			_ = m.Pause(ctx, w.spread(10*ms, 6*time.Second)) // Its death shows below.
		}
		var answer *replica.Answer
		request := template
		err := m.await(func(resume func()) {
			w.ask(oneOf(w.random, w.cell(name).replicas...), &request, 500*ms, func(a *replica.Answer) { answer = a; resume() })
		})
		switch {
		case err != nil:
			return err
		case answer == nil || answer.Unavailable || answer.Refusal == engine.Overloaded || answer.Refusal == engine.Halted:
			_ = m.Pause(ctx, 20*ms)
		case answer.Refusal == engine.OutOfStep:
			w.reached["move step refused as out of turn"]++
			return mover.ErrOutOfStep
		case answer.Refusal == engine.Declined:
			return fmt.Errorf("%w: %s", errDeclined, answer.Why)
		case answer.Refusal != engine.Accepted:
			w.fail("a step of a move met refusal %d", answer.Refusal)
			return errMoverDied
		default:
			return nil
		}
	}
}

// read passes what it read through bytes, as the network would.
func (m *moverRun) read(ctx context.Context, cell string, into interface{ UnmarshalVT([]byte) error }, read func(*engine.Engine) []byte) error {
	var encoded []byte
	err := m.ask(ctx, cell, replica.Request{InReplay: true, Read: func(e *engine.Engine, _ uint64) bool {
		encoded = read(e)
		return true
	}})
	if err != nil {
		return err
	}
	return into.UnmarshalVT(encoded)
}

// Names implements mover.Cells.
func (m *moverRun) Names() (names []string) {
	for _, c := range m.w.cells {
		names = append(names, c.name)
	}
	return names
}

// Standing implements mover.Cells.
func (m *moverRun) Standing(ctx context.Context, cell, tenant string) (*wire.Standing, error) {
	standing := &wire.Standing{}
	return standing, m.read(ctx, cell, standing, func(e *engine.Engine) []byte { return e.Standing(tenant) })
}

// Tenancies implements mover.Cells.
func (m *moverRun) Tenancies(ctx context.Context, cell string) (*wire.Tenancies, error) {
	var encoded []byte
	err := m.ask(ctx, cell, replica.Request{EvenHalted: true, Read: func(e *engine.Engine, _ uint64) bool {
		encoded = e.Tenancies()
		return true
	}})
	if err != nil {
		return nil, err
	}
	tenancies := &wire.Tenancies{}
	return tenancies, tenancies.UnmarshalVT(encoded)
}

// Page implements mover.Cells.
func (m *moverRun) Page(ctx context.Context, cell, tenant string, after uint64, sweptAfter []byte, parkedAfter uint64, eventsAfter *wire.LogSlot) (*wire.Page, error) {
	page := &wire.Page{}
	err := m.read(ctx, cell, page, func(e *engine.Engine) []byte {
		blank := e.BlankPage(tenant, after, sweptAfter, parkedAfter, eventsAfter)
		m.w.told.notePage(e, blank)
		return wire.Marshal(m.view(cell, e).Fill(blank))
	})
	if err == nil && page.Move == nil {
		err = mover.ErrOutOfStep
	}
	return page, err
}

// view is of the disk of the replica that has that engine.
func (m *moverRun) view(cell string, e *engine.Engine) *engine.View {
	replicas := m.w.cell(cell).replicas
	return e.View(replicas[slices.IndexFunc(replicas, func(r *replicaNode) bool { return r.up && r.engine() == e })].disk)
}

// Step implements mover.Cells. Now and then a copy of the step arrives much later.
func (m *moverRun) Step(ctx context.Context, cell, _ string, step *wire.MoveStep) error {
	w, request := m.w, replica.Request{Command: &wire.Command{Kind: &wire.Command_Move{Move: step}}}
	if step.GetCopy().GetAgain() {
		w.reached["tenant copied again after a restore"]++
	}
	err := m.ask(ctx, cell, request)
	if !m.dead && w.chance(0.2) {
		w.later(w.spread(10*ms, 5*time.Second), func() {
			w.ask(oneOf(w.random, w.cell(cell).replicas...), &request, time.Second, func(*replica.Answer) {})
		})
	}
	return err
}
