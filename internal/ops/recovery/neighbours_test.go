package recovery_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/once/onceclient"
)

// besideB is a deployment whose cell b has forgotten its moves too.
type besideB struct{ replaying }

func (besideB) Names() []string { return []string{"a", "b"} }

func (b besideB) Tenancies(ctx context.Context, cell string) (*wire.Tenancies, error) {
	tenancies, err := b.replaying.Tenancies(ctx, cell)
	if cell == "b" {
		tenancies.Cell, tenancies.List = cell, nil
	}
	return tenancies, err
}

// madeInB has cell b make the calls with that number, under a higher one.
func (w *ward) madeInB(number int) {
	for _, log := range w.logs {
		for i := range log {
			log[i] = strings.Replace(log[i], fmt.Sprintf(`"a:%d:`, number), `"b:9:`, 1)
		}
	}
}

func TestOrdersKeepTheirOrderThoughTheirHospitalsMovesAreForgotten(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	for _, id := range []string{"before", "away", "back"} {
		w.dispense(id, "ann", et.Free)
		w.Tick(time.Second)
	}
	w.madeInB(2)
	w.restore(backup)
	w.unfence(func(r *recovery.Replay) { r.Cells = besideB{replaying{ward: w}} })
	for id, want := range map[string]string{"before": "a:1 after 0 moves", "away": "b:9 after 1 moves", "back": "a:3 after 2 moves"} {
		r := w.Lookup(id)
		if got := fmt.Sprintf("%s:%d after %d moves", r.Cell, r.Position, r.Moves); got != want {
			t.Errorf("%s is at %s, want %s", id, got, want)
		}
	}
}

func TestAReplayReadsTheLogOfAnInstanceThatOnlyAnotherCellCalls(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.dispense("away", "ann", et.Priced)
	w.madeInB(1)
	w.restore(backup)
	r, boston := w.newReplay(), &wire.Instance{System: "cabinet", Name: "boston", Tenants: []string{et.Hospital}}
	r.Cells, r.Neighbours, r.Logs["cabinet"] = besideB{replaying{ward: w}}, []*wire.Instance{boston}, file()
	wantRefusal := func(phrase string) {
		if err := r.Run(t.Context()); !strings.Contains(fmt.Sprint(err), phrase) {
			t.Fatalf("it ended with %v, and not with %q", err, phrase)
		}
	}
	wantRefusal("--log cabinet/boston=")
	r.Logs["cabinet/boston"] = file(w.logs["cabinet"]...)
	wantRefusal("does not call its instance cabinet/boston")
	boston.Tenants, r.Despite = nil, []string{recovery.DespiteLostAt, "cabinet:empty"}
	if err := r.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	w.wantCounted("ann", 1, 0)
}

// bringing is a cell a that lists the calls which cell b made as brought, and whose copies expire before the replay's first page.
type bringing struct{ besideB }

func (b bringing) Attempts(ctx context.Context, cell, system string, after uint64, parked string) (onceclient.CallAttempts, error) {
	page, err := b.besideB.Attempts(ctx, cell, system, after, parked)
	page.Brought = []onceclient.BroughtAttempt{{Call: "b:9:h1:brought:" + system + ":1", Complete: true}}
	return page, err
}

func TestARecordThatCameWithAMoveIsNotTakenForForgotten(t *testing.T) {
	w := newWard(t)
	release := func(id string, remaining int) {
		w.Offer(w.Order(id, id, "saline"))
		w.answer("formulary", et.Free)
		w.answer("cabinet", fmt.Sprintf(`{"released":true,"remaining":%d}`, remaining))
	}
	release("kept", 90)
	backup := w.Backup()
	release("brought", 50) // Somebody has taken stock out by hand.
	w.madeInB(2)
	w.Tick(et.Retention - time.Hour)
	w.restore(backup)
	w.unfence(func(r *recovery.Replay) { r.Cells = bringing{besideB{replaying{ward: w}}} })
	if w.LastSlot() != 1 {
		t.Error("it came back")
	}
}
