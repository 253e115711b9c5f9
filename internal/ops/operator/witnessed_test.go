package operator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
)

// testify has a system's shim say that it saw every call of its log performed, and the cell reach that position.
func (w *ward) testify(system string, notingFrom, position uint64) {
	said := &wire.Testimony{Witness: "shim-" + system, System: system, NotingFrom: notingFrom, Point: &wire.Point{Cell: "a", Stretch: 99, Index: 150, Position: position}}
	for _, line := range w.logs[system] {
		said.Sightings = append(said.Sightings, &wire.Sighting{Call: xxhash.Sum64String(gjson.Get(line, "call").Str), AtMs: gjson.Get(line, "at_us").Int()/1000 - w.lead.Milliseconds()})
	}
	w.Commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: said}})
}

func withoutSettle(r *operator.Replay) { r.Settle = nil }

func all(edits ...func(*operator.Replay)) func(*operator.Replay) {
	return func(r *operator.Replay) {
		for _, edit := range edits {
			edit(r)
		}
	}
}

// filed gives one system's log that history. The cell's disks are of just now.
func (w *ward) filed(system string, history operator.FileHistory) func(*operator.Replay) {
	return func(r *operator.Replay) {
		r.Files, r.FencedAfter = map[string]operator.FileHistory{system: history}, w.Now
	}
}

// reject has that many orders rejected for their doses.
func (w *ward) reject(count int, listing string) {
	for i := range count {
		order := w.Order(fmt.Sprint("rejected", i), "ann", "saline")
		order.Quantity = 1000
		w.Offer(order)
		w.answer("formulary", listing)
		w.Want(fmt.Sprint("rejected", i), "rejected dose_limit")
	}
}

func TestLogsThatLackACallWhichAShimSawAreRefused(t *testing.T) {
	w := newWard(t)
	w.dispense("expired", "ann", et.Priced)
	w.Tick(et.Retention + 24*time.Hour)
	w.dispense("kept", "ann", et.Priced)
	backup := w.Backup()
	w.dispense("lost", "bob", et.Priced)
	w.restore(backup)
	w.testify("billing", 1, 3)
	lines := func(from, to int) func(*operator.Replay) {
		return func(r *operator.Replay) {
			for system, log := range w.logs {
				r.Logs[system] = file(log[from:to]...)
			}
		}
	}
	w.wantSign("billing:witnessed", lines(0, 2))
	w.unfence(lines(1, 3))
	w.Want("lost", "dispensed")
}

func TestAnEmptyLogIsRefusedIfItsSystemMayHaveBeenCalled(t *testing.T) {
	for system, listing := range map[string]string{"cabinet": et.Free, "billing": et.Priced, "register": et.Controlled} {
		w := newWard(t)
		backup := w.Backup()
		w.dispense("lost", "ann", listing)
		w.restore(backup)
		emptied := func(r *operator.Replay) { r.Logs[system] = file() }
		stalled := w.filed(system, operator.FileHistory{Open: true, Written: w.Now.Add(time.Minute)})
		w.wantSign(system+":empty: its log is empty, though it says that it performed", emptied)
		w.wantSign(system+":empty", all(emptied, stalled))
		if system != "cabinet" {
			w.wantSign(system+":empty", all(emptied, withoutSettle))
		}
		w.unfence()
	}
}

func TestAnEmptyLogIsRefusedThoughItsOneDoseTookAnotherOrdersNumber(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.Offer(w.Order("slow", "ann", "saline"))
	slow := w.perform("formulary", et.Unlisted)[0]
	w.dispense("quick", "bob", et.Free)
	w.ReplyTo(slow[0], slow[1])
	w.restore(backup)
	w.wantSign("it performed a:1:h1:quick:cabinet:1", func(r *operator.Replay) { r.Logs["cabinet"] = file() })
}

func TestAnIdleCabinetsEmptyLogPassesThoughOrdersWereRejectedForTheirDoses(t *testing.T) {
	lose := func(rejections int) *ward {
		w := newWard(t)
		backup := w.Backup()
		w.reject(rejections, et.Free)
		w.restore(backup)
		return w
	}
	lose(1).unfence()
	lose(30).unfence()
	lose(4).unfence(withoutSettle)

	w := lose(5)
	long := w.Now.Add(-time.Hour)
	w.wantSign("cabinet:empty", withoutSettle)
	w.wantSign("cabinet:empty", all(withoutSettle, w.filed("cabinet", operator.FileHistory{Written: long, Changed: long})))
	w.unfence(withoutSettle, w.filed("cabinet", operator.FileHistory{Written: long, Changed: w.Now.Add(time.Second)}))
	w = lose(5)
	w.unfence(withoutSettle, w.filed("cabinet", operator.FileHistory{Open: true, Written: long, Changed: long}))
	w = lose(5)
	w.unfence(withoutSettle, w.filed("cabinet", operator.FileHistory{Open: true, Created: long, Written: w.Now.Add(time.Second)}))
}

func TestWholeLogsPassThoughTheyWereCopiedBeforeTheRestore(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Priced)
	backup := w.Backup()
	w.dispense("lost", "bob", et.Free)
	copied := operator.FileHistory{Written: w.Now, Created: w.Now.Add(time.Second), Changed: w.Now.Add(time.Second)}
	w.Tick(time.Minute)
	w.restore(backup)
	w.unfence(w.filed("billing", copied), func(r *operator.Replay) { r.Files["cabinet"] = copied })
}

func TestACopyFromBeforeTheLossIsRefusedThoughNoShimRemembers(t *testing.T) {
	const never = -time.Hour
	for name, c := range map[string]struct {
		created, changed time.Duration
		open, refused    bool
	}{
		"copied with the backup":    {created: time.Second, changed: time.Second, refused: true},
		"copied over since":         {created: time.Second, changed: time.Hour},
		"made for its one line":     {created: 200 * time.Millisecond, changed: 200 * time.Millisecond},
		"an idle system's own":      {created: never},
		"moved with its own system": {created: time.Second, changed: time.Second, open: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			w.dispense("kept", "ann", et.Priced)
			backup, at := w.Backup(), w.Now
			w.Tick(time.Minute)
			w.restore(backup)
			dated := w.filed("cabinet", operator.FileHistory{Open: c.open, Created: at.Add(c.created), Written: at.Add(c.changed), Changed: at.Add(c.changed)})
			if c.refused {
				w.wantSign("cabinet:early", dated)
			} else {
				w.unfence(dated)
			}
		})
	}
}

func TestALogThatIsRightlyEmptyPasses(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.dispense("unlisted", "ann", et.Unlisted)
	w.restore(backup)
	w.unfence(withoutSettle)

	w = newWard(t)
	backup = w.Backup()
	w.Offer(w.Order("unbilled", "ann", "saline"))
	w.answer("formulary", et.Priced)
	w.answer("cabinet", et.Released)
	w.restore(backup)
	frontedBy := func(shims ...string) func(*operator.Replay) {
		return func(r *operator.Replay) { r.Shims, r.Settle = map[string][]string{"billing": shims}, nil }
	}
	w.testify("billing", 2, 2) // Its disk is newer than the order.
	w.wantSign("billing:empty", frontedBy("shim-billing"))
	w.testify("billing", 1, 1)
	w.wantSign("billing:empty", frontedBy("shim-billing", "lost-standby"))
	w.unfence(frontedBy("shim-billing"))
	w.WantSent("billing", "unbilled")
}

func TestVoidsDoNotSpeakForAnEmptyLogThatWasOwedCallsWhenAFenceWasLastLifted(t *testing.T) {
	w := newWard(t, deferBilling)
	backup := w.Backup()
	w.takeBillingAway()
	w.dispense("owed", "ann", et.Priced)
	w.restore(backup.Backup())
	w.unfence() // Billing's log is empty, and whole.
	for range 10 {
		w.Tick(100 * time.Millisecond)
		w.finish()
	}
	if len(w.logs["billing"]) != 1 {
		t.Fatalf("the bills are %q", w.logs["billing"])
	}
	w.restore(backup)
	again := func(r *operator.Replay) { r.LiftedBefore = true }
	w.wantSign("billing:empty", all(again, func(r *operator.Replay) { r.Logs["billing"] = file() }))
	w.unfence(again)
}

func TestAMirrorsOldCopyPassesIfNoOrderCanHaveCalledItsInstanceSince(t *testing.T) {
	for name, c := range map[string]struct {
		system, lost string
		owedAtBackup bool
		refused      bool
	}{
		"no bill was due":             {system: "billing", lost: et.Free},
		"a bill was due":              {system: "billing", lost: et.Priced, refused: true},
		"the backup owed a bill":      {system: "billing", lost: et.Free, owedAtBackup: true, refused: true},
		"no dose was due":             {system: "cabinet", lost: et.Unlisted},
		"a dose may have been due":    {system: "cabinet", lost: et.Free, refused: true},
		"the formulary's is that old": {system: "formulary", lost: et.Unlisted, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			w.dispense("kept", "ann", et.Priced)
			if c.owedAtBackup {
				w.Offer(w.Order("owed", "cy", "saline"))
				w.answer("formulary", et.Priced)
				w.answer("cabinet", et.Released)
			}
			backup, at, copied := w.Backup(), w.Now.Add(time.Second), file(w.logs[c.system]...)
			w.Tick(2 * time.Second)
			w.dispense("lost", "bob", c.lost)
			w.Tick(time.Second)
			w.restore(backup)
			mirrored := all(w.filed(c.system, operator.FileHistory{Created: at, Written: at, Changed: at}), func(r *operator.Replay) { r.Logs[c.system] = copied })
			if c.refused {
				w.wantSign(c.system+":early", mirrored)
			} else {
				w.unfence(mirrored)
			}
		})
	}
}
