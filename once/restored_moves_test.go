package once_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
)

// A region is three cells of the ledger, for the real mover. That dies when it has no steps left.
type region struct {
	t              *testing.T
	cells, backups map[string]*cell[transfer]
	stepsLeft      int
	// traces has all that the bank's log has since the backups' records expired.
	traces []*wire.Trace
	// meanwhile, if set, is what happens while the mover waits.
	meanwhile func()
}

func (r *region) Names() []string { return []string{"a", "b", "c"} }

func (r *region) Standing(_ context.Context, cell, tenant string) (*wire.Standing, error) {
	standing := &wire.Standing{}
	return standing, standing.UnmarshalVT(r.cells[cell].engine.Standing(tenant))
}

func (r *region) Tenancies(_ context.Context, cell string) (*wire.Tenancies, error) {
	tenancies := &wire.Tenancies{}
	return tenancies, tenancies.UnmarshalVT(r.cells[cell].engine.Tenancies())
}

func (r *region) Page(_ context.Context, cell, tenant string, after uint64, sweptAfter []byte, parkedAfter uint64, eventsAfter *wire.LogSlot) (*wire.Page, error) {
	c := r.cells[cell]
	if page := c.engine.View(c.disk).Fill(c.engine.BlankPage(tenant, after, sweptAfter, parkedAfter, eventsAfter)); page != nil {
		return page, nil
	}
	return nil, mover.ErrOutOfStep
}

func (r *region) Step(_ context.Context, cell, _ string, step *wire.MoveStep) error {
	if r.stepsLeft--; r.stepsLeft < 0 {
		return context.Canceled
	}
	if r.cells[cell].step(step) != engine.Accepted {
		return mover.ErrOutOfStep
	}
	return nil
}

func (r *region) Pause(context.Context, time.Duration) error {
	if r.meanwhile != nil {
		r.meanwhile()
	}
	return nil
}

func (r *region) mover(steps int) mover.Mover {
	r.stepsLeft = steps
	app := ledger
	app.Name = "test"
	return mover.Mover{App: app.Definition(), Cells: r, Tenant: "t", Say: func(string, ...any) {}, Copied: func(mover.Progress) {}, Untold: func(string, error) {}}
}

func (r *region) isFrozen(cell string) bool {
	standing, _ := r.Standing(r.t.Context(), cell, "t")
	return standing.Tenant.Move.GetStage() == wire.Move_FROZEN
}

// owner returns nil while a move holds the tenant.
func (r *region) owner() *cell[transfer] {
	for _, name := range r.Names() {
		if c := r.cells[name]; c.engine.Serves("t") == engine.Accepted && !r.isFrozen(name) {
			return c
		}
	}
	return nil
}

func (c *cell[R]) clone() *cell[R] {
	clone := *c
	clone.disk = maps.Clone(c.disk)
	return &clone
}

// restore puts a cell's backup in its place, and takes the steps of unfence.
func (r *region) restore(name string, run uint64) {
	lostMS := r.cells[name].tickMS - r.backups[name].tickMS
	c := r.backups[name].clone()
	r.cells[name] = c
	c.commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: &wire.Testimony{Witness: "shim", Point: &wire.Point{Cell: name, Stretch: run, Index: 1}}}})
	c.wait(lostMS)
	m := r.mover(1000)
	fence, err := mover.RecallHomes(r.t.Context(), r, name, nil)
	if err != nil {
		r.t.Fatal(err)
	}
	fence.Replay = &wire.Replay{Run: run}
	c.commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: fence.Replay, Homes: fence.Homes}}})
	if err := m.CopyAgain(r.t.Context(), name); err != nil {
		r.t.Fatal(err)
	}
	for _, trace := range r.traces {
		if cell, position := callid.Origin(trace.Attempts[0].Call); cell == name {
			fence.LoggedPosition = max(fence.LoggedPosition, position)
		}
		c.commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: fence.Replay, Traces: []*wire.Trace{proto.CloneOf(trace)}}}})
		fence.Replay = &wire.Replay{Run: run, Pages: fence.Replay.Pages + 1}
	}
	fence.LostAtMs = 1
	c.commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: run, Kind: &wire.Act_Unfence{Unfence: fence}}}})
	c.commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "bank", Number: c.engine.Epoch("bank").Number + 1, Nonce: run, Ordered: true}}})
}

func TestEachPaymentCountsOnceThroughMovesUndoneMovesExpiryAndRestores(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playMovesAndRestores(t, rand.New(rand.NewPCG(seed, 0)), false) })
	}
}

func TestEachPaymentCountsOnceThoughBothEndsOfMovesAreRestored(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playMovesAndRestores(t, rand.New(rand.NewPCG(seed, 0)), true) })
	}
}

// playMovesAndRestores restores any cell, or always the same one.
func playMovesAndRestores(t *testing.T, random *rand.Rand, anyCell bool) {
	r := &region{t: t, cells: map[string]*cell[transfer]{}, backups: map[string]*cell[transfer]{}}
	for _, name := range r.Names() {
		r.cells[name] = startAs(t, name, ledger)
		r.backups[name] = r.cells[name].clone()
	}
	payments, balances := map[string]int{}, map[string]int{}
	unlucky := r.Names()[random.IntN(3)]
	for turn := range 60 {
		name := r.Names()[random.IntN(3)]
		switch draw := random.IntN(40); {
		case draw < 16 && r.owner() != nil:
			id, payment := fmt.Sprint(turn), transfer{"x", r.Names()[random.IntN(2)], 0}
			notes := fmt.Sprintf(`"earlier":%d`, payments[payment.To])
			if random.IntN(3) > 0 {
				payment.Cents, notes = 1, notes+fmt.Sprintf(`,"before":%d`, balances[payment.To])
				balances[payment.To]++
			}
			payments[payment.To]++
			t.Logf("%s pays %v in %s", id, payment, r.owner().name)
			epoch := r.owner().engine.Epoch("bank") // Its stream is cleared of the earlier payments' votes.
			r.owner().commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "bank", Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(epoch.Stream()))}}})
			r.traces = append(r.traces, pay(r.owner(), id, payment, debit, credit))
			if r.owner().wantNotes(id, notes); t.Failed() {
				return
			}
		case draw < 28:
			steps := 1 + random.IntN(10)
			t.Logf("a move to %s of at most %d steps: %v", name, steps, r.mover(steps).Move(t.Context(), name))
		case draw < 32:
			t.Logf("a move to %s is undone: %v", name, r.mover(1000).Undo(t.Context(), name))
		case draw < 35:
			t.Logf("%s is backed up", name)
			r.backups[name] = r.cells[name].clone()
		case draw < 39:
			if anyCell {
				unlucky = name
			}
			t.Logf("%s is restored", unlucky)
			r.restore(unlucky, uint64(turn+100))
		default:
			t.Log("every record expires")
			for name, c := range r.cells {
				c.wait(10 * hourMS)
				r.backups[name] = c.clone()
			}
			r.traces, payments = nil, map[string]int{}
		}
	}
}
