package recovery_test

import (
	"context"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/once/onceclient"
)

// fencedB is a cell b whose fence has what the cabinet's shim saw.
type fencedB struct{ besideB }

func (f fencedB) Attempts(ctx context.Context, cell, system string, after uint64, parked string) (onceclient.CallAttempts, error) {
	if cell != "b" || system != "cabinet" {
		return f.besideB.Attempts(ctx, cell, system, after, parked)
	}
	seen := onceclient.Sighting{Call: xxhash.Sum64String("b:9:h1:away:cabinet:1"), AtUS: f.ward.Now.UnixMicro()}
	return onceclient.CallAttempts{Witnesses: []onceclient.ShimWitness{{Shim: "shared", Sightings: []onceclient.Sighting{seen}}}}, nil
}

func TestALogMustHaveWhatItsShimSawOfAnotherFencedCell(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	w.restore(w.Backup())
	frontedBy := func(shim string) func(*recovery.Replay) {
		return func(r *recovery.Replay) {
			r.Cells, r.Shims = fencedB{besideB{replaying{ward: w}}}, map[string][]string{"cabinet": {shim}}
		}
	}
	w.wantSign("cabinet:witnessed", frontedBy("shared"))
	w.unfence(frontedBy("its-own"))
}

// unfencedB is a cell b whose fence had what the cabinet's shim saw at that time.
type unfencedB struct {
	besideB
	seenAt time.Time
}

func (u unfencedB) Acts(context.Context, string) ([]*wire.Act, error) {
	seen := &wire.Sighting{Call: xxhash.Sum64String("b:9:h1:away:cabinet:1"), AtMs: u.seenAt.UnixMilli()}
	lifted := &wire.Fence{Testimonies: []*wire.Testimony{{Witness: "shared", Sightings: []*wire.Sighting{seen}}}}
	return []*wire.Act{{}, {Kind: &wire.Act_Unfence{Unfence: lifted}}}, nil
}

func TestALogMustHaveWhatItsShimSawOfACellThatHasBeenUnfenced(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	backup := w.Backup()
	w.dispense("away", "ann", et.Free)
	w.madeInB(2)
	seen := func(ago time.Duration) func(*recovery.Replay) {
		return func(r *recovery.Replay) {
			r.Cells, r.Shims = unfencedB{besideB{replaying{ward: w}}, w.Now.Add(-ago)}, map[string][]string{"cabinet": {"shared"}}
		}
	}
	early := func(r *recovery.Replay) { r.Logs["cabinet"] = file(w.logs["cabinet"][0]) }
	w.restore(backup.Backup())
	w.wantSign("cabinet:witnessed", all(seen(0), early))
	w.unfence(seen(0))
	w.wantCounted("ann", 2, 0)
	w.restore(backup)
	w.unfence(seen(2*et.Retention), early)
}

func TestACellWithNoHospitalNeedsNoneOfItsNeighboursCalls(t *testing.T) {
	w := newWard(t)
	w.restore(w.Backup())
	w.unfence(func(r *recovery.Replay) {
		r.Cells, r.Shims, r.Added = unfencedB{besideB{replaying{ward: w}}, w.Now}, map[string][]string{"cabinet": {"shared"}}, true
	})
}

func TestAnotherRegionsLogsAreRefused(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.dispense("theirs", "ann", et.Free)
	w.madeInB(1)
	w.dispense("ours", "bob", et.Free)
	w.restore(backup)
	apart := func(r *recovery.Replay) { r.Cells, r.Strangers = besideB{replaying{ward: w}}, []string{"b"} }
	w.wantSign("cabinet:foreign", all(apart, func(r *recovery.Replay) { r.Logs["cabinet"] = file(w.logs["cabinet"][0]) }))
	w.unfence(apart) // One export may cover both regions.
}

func TestAShimsSightingShowsHowSlowALogsClockIs(t *testing.T) {
	lose := func(lag time.Duration) *ward {
		w := newWard(t)
		blank := w.Backup()
		w.lead = -lag
		w.dispense("lost", "ann", et.Free)
		w.restore(blank)
		w.testify("cabinet", 1, 1)
		return w
	}
	lose(25*time.Hour).wantSign("dated over a day before", all())
	w := lose(5 * time.Hour)
	w.unfence()
	w.Tick(23 * time.Hour)
	w.wantCounted("ann", 1, 0)
}

func TestAnIDThatWasUsedAgainUnderAShorterRetentionComesBackAsItsLastOrder(t *testing.T) {
	w := newWard(t)
	w.expireOne()
	backup := w.Backup()
	again := w.dispense("old", "cy", et.Priced)
	w.restore(backup)
	if err := w.changeSettings(lengthenRetention); err != nil {
		t.Fatal(err)
	}
	w.unfence()
	w.wantCounted("cy", 1, 0)
	if receipt := w.Offer(again); receipt.Record == nil {
		t.Errorf("its resend got %+v", receipt)
	}
}

func TestAVoidWithAnEmptyReplyIsNoBill(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.dispense("lost", "ann", et.Priced)
	w.restore(backup)
	w.unfence(despite("billing:empty"), func(r *recovery.Replay) {
		r.Logs["billing"] = file(`{"call":"a:1:h1:lost:billing:1","void":true,"reply":{ }}` + "\n")
	})
	w.WantSent("billing", "lost")
}
