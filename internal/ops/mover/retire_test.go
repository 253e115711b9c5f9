package mover_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/pharmacy"
)

func (d deployment) moverOf(tenant string) mover.Mover {
	return mover.Mover{App: pharmacy.Definition, Cells: d, Tenant: tenant, Say: func(string, ...any) {}, Copied: func(mover.Progress) {}, Untold: func(string, error) {}}
}

// retire sends the tenants that have records to taker.
func (d deployment) retire(cell, heir, taker string) error {
	_, err := mover.Retirement{Mover: d.moverOf(""), Cell: cell, Heir: heir, MoveAway: func(ctx context.Context, tenants []string) (failed error) {
		for _, tenant := range tenants {
			_, err := d.moverOf(tenant).FinishOrMove(ctx, taker)
			failed = errors.Join(failed, err)
		}
		return failed
	}}.Run(d.t.Context())
	return err
}

func (d deployment) servers(tenant string) []string {
	return slices.DeleteFunc(d.Names(), func(cell string) bool { return d.byName[cell].Serves(tenant) != engine.Accepted })
}

// A stir is what clients and other operators do between the steps of a retirement.
type stir struct {
	deployment
	random    *rand.Rand
	hospitals []string
	// cancelled has the ids that each hospital was told are cancelled.
	cancelled map[string][]string
	nested    bool
}

func (s *stir) cancel(hospital string) {
	for _, cell := range s.servers(hospital) {
		cancel := &wire.Cancel{Tenant: hospital, Id: fmt.Sprint("o", s.random.Uint32()), Why: "a test"}
		if s.byName[cell].Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}}).Refusal == engine.Accepted {
			s.cancelled[hospital] = append(s.cancelled[hospital], cancel.Id)
		}
	}
}

func (s *stir) around(step *wire.MoveStep, take func()) {
	// A cell may miss the news of another's move.
	if home := step.GetLearn(); home == nil || !s.nested || s.random.IntN(2) == 0 {
		take()
	}
	hospital := s.hospitals[s.random.IntN(len(s.hospitals))]
	switch draw := s.random.IntN(40); {
	case draw < 8:
		s.cancel(hospital)
	case draw == 8 && !s.nested:
		s.nested = true
		defer func() { s.nested, _ = false, recover() }()
		_ = s.moverOf(hospital).Move(s.t.Context(), s.Names()[s.random.IntN(len(s.byName))]) // It may be refused.
	case draw == 9:
		panic(errKilled)
	}
	for _, hospital := range s.hospitals {
		if servers := s.servers(hospital); len(servers) > 1 {
			s.t.Fatalf("cells %v all serve %s", servers, hospital)
		}
	}
}

var errKilled = errors.New("killed")

func (s *stir) retireUntilDone(cell, heir, taker string) {
	try := func() (err error) {
		defer func() {
			if died := recover(); died == errKilled {
				err = errKilled
			} else if died != nil {
				panic(died)
			}
		}()
		return s.retire(cell, heir, taker)
	}
	for tries, err := 0, try(); err != nil; tries, err = tries+1, try() {
		if tries == 300 {
			s.t.Fatalf("cell %s can't be retired: %v", cell, err)
		}
	}
	delete(s.byName, cell)
}

func TestCellsRetireAmidKillsAndOtherMovesAndNothingIsLeftBehind(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &stir{deployment: deployment{&cells{byName: map[string]*et.Cell{}}, t}, random: rand.New(rand.NewPCG(seed, 1)), cancelled: map[string][]string{}}
			for _, name := range []string{"a", "b", "c"} {
				s.byName[name] = et.NewIn(t, name, &wire.Placement{Cells: []string{"a", "b"}})
			}
			for i := range 12 {
				s.hospitals = append(s.hospitals, fmt.Sprint("h", i))
			}
			s.cancel(s.hospitals[0])
			s.cells.around = s.around
			s.retireUntilDone("b", "a", "c")
			s.retireUntilDone("a", "c", "c")
			c := s.byName["c"]
			if c.Fence() != nil || len(s.cancelled) == 0 {
				t.Fatalf("the fence is %v, and %d hospitals have records", c.Fence(), len(s.cancelled))
			}
			for _, hospital := range append(s.hospitals, "new1", "new2", "new3") {
				var kept []string
				for item := range c.View(c.Disk).Records.InGroup(hospital, 0) {
					kept = append(kept, item.Name)
				}
				lacks := func(id string) bool { return !slices.Contains(kept, id) }
				if c.Serves(hospital) != engine.Accepted || slices.ContainsFunc(s.cancelled[hospital], lacks) {
					t.Errorf("the last cell takes %s for cell %s's, and has %v of %v", hospital, c.Owner(hospital), kept, s.cancelled[hospital])
				}
			}
		})
	}
}

func TestACellThatOnceDeferredABillRetires(t *testing.T) {
	d := deploy(t, func(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 10 })
	a := d.byName["a"]
	a.Close("billing")
	a.TimeOut()
	a.TimeOut()
	a.Place(a.Order("o1", "ann", "saline"), et.Priced)
	a.Reply("cabinet", "o1", et.Released)
	if a.Parked() != 1 {
		t.Fatal("the bill is not deferred")
	}
	a.Open("billing", et.Neither)
	a.TimeOut()
	a.Reply("billing", "o1", et.Done)
	a.Want("o1", "dispensed")
	if err := d.retire("a", "b", "b"); err != nil || !slices.Equal(d.servers("new"), []string{"b"}) {
		t.Errorf("it ended with %v, and cells %v serve a new hospital", err, d.servers("new"))
	}
}

func TestARetiredCellTakesNoHospitalAndARestDoesNotMoveWithoutItsRecords(t *testing.T) {
	d := deploy(t)
	d.dispense("a", "o1")
	if err := d.moverOf(homes.RestOf("a")).Move(t.Context(), "b"); !errors.Is(err, mover.ErrHasResidents) {
		t.Fatalf("the rest's move ended with %v", err)
	}
	if err := d.retire("a", "b", "c"); err != nil {
		t.Fatal(err)
	}
	if err := d.tryMove("a"); err == nil || !slices.Equal(d.servers(et.Hospital), []string{"c"}) || !slices.Equal(d.servers("new"), []string{"b"}) {
		t.Errorf("a move back ended with %v, and cells %v serve it", err, d.servers(et.Hospital))
	}
}

func TestAnHeirWhoseBackupIsFromBeforeTheRetirementInheritsOnlyWhatIsNotElsewhere(t *testing.T) {
	for _, taker := range []string{"b", "c"} {
		d := deploy(t)
		d.dispense("a", "o1")
		backup := d.byName["b"].Backup()
		if err := d.retire("a", "b", taker); err != nil {
			t.Fatal(err)
		}
		delete(d.byName, "a")
		d.restore(backup)
		fence, err := mover.RecallHomes(t.Context(), d, "b", map[string]string{"a": "b"})
		if err != nil {
			t.Fatal(err)
		}
		fence.Replay = &wire.Replay{Run: 1}
		backup.Commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: fence.Replay, Homes: fence.Homes, Retired: []string{"a"}}}})
		d.lift("b", fence)
		if old, unused := d.servers(et.Hospital), d.servers("new"); !slices.Equal(old, []string{taker}) || !slices.Equal(unused, []string{"b"}) {
			t.Errorf("it went to cell %s, and cells %v serve it, and %v a new one", taker, old, unused)
		}
	}
}
