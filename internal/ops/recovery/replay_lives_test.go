package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/recovery"
)

// Two histories gave one id the same position, a retention apart, and the systems' clocks disagree.
func TestANewOrderWithAnOldOnesIDAndPositionCountsWhicheverOfItsLinesIsDatedFirst(t *testing.T) {
	for _, slow := range []string{"formulary", "cabinet", "billing"} {
		t.Run(slow, func(t *testing.T) {
			w := newWard(t)
			w.dispense("first", "cat", et.Controlled)
			w.Tick(time.Minute)
			backup, again := w.Backup(), w.Backup()
			w.dispense("o", "ann", et.Priced)
			w.Cell = again
			w.Tick(et.Retention + time.Hour)
			w.Offer(w.Order("o", "bob", "saline")) // No witness has spoken yet.
			for _, call := range [][2]string{{"formulary", et.Priced}, {"cabinet", et.Released}, {"billing", billed}} {
				if w.lead = 0; call[0] == slow {
					w.lead = -time.Second
				}
				w.answer(call[0], call[1])
			}
			w.Tick(time.Minute)
			w.restore(backup)
			w.unfence()
			w.wantCounted("bob", 1, 0)
			w.wantCounted("ann", 0, 0)
			w.WantSent("billing")
		})
	}
}

func TestANewOrderWithAnOldOnesIDAndPositionDoesNotHideThatTheFormularysLogLacksIt(t *testing.T) {
	w := newWard(t)
	w.dispense("first", "cat", et.Controlled)
	w.Tick(time.Minute)
	backup, again := w.Backup(), w.Backup()
	w.dispense("o", "ann", et.Priced)
	w.Cell = again
	w.Tick(et.Retention + time.Hour)
	w.dispense("o", "bob", et.Priced) // No witness has spoken yet.
	w.restore(backup)
	w.wantSign("the log of formulary lacks the call that came before it", func(r *recovery.Replay) {
		r.Logs["formulary"] = file(w.logs["formulary"][:2]...)
	})
}

func TestAReplayedOrderGoesByItsLastAttemptAtARepeatedLookup(t *testing.T) {
	w := newWard(t)
	w.dispense("first", "cat", et.Controlled)
	w.Tick(time.Minute)
	backup := w.Backup()
	w.dispense("o", "ann", et.Free)
	// The first attempt was given up, and performed only after the second.
	log := w.logs["formulary"]
	line := log[len(log)-1]
	w.logs["formulary"] = append(log[:len(log)-1], strings.Replace(line, ":formulary:1", ":formulary:2", 1), strings.Replace(line, `"price_cents":0`, `"price_cents":9`, 1))
	w.restore(backup)
	w.unfence()
	w.Want("o", "dispensed")
	w.WantSent("billing")
}

// A proxy held the first lookup back for longer than an id stays taken.
func TestALookupThatWasGivenUpNeitherBeginsALifeNorJoinsTwo(t *testing.T) {
	for _, usedAgain := range []bool{false, true} {
		w := newWard(t, deferBilling)
		backup := w.Backup()
		w.Offer(w.Order("o", "ann", "saline"))
		w.answer("formulary", et.Priced)
		w.answer("cabinet", et.Released)
		first, _, _ := strings.Cut(w.logs["formulary"][0], `"at_us"`)
		w.logs["formulary"][0] = strings.Replace(w.logs["formulary"][0], "formulary:1", "formulary:2", 1)
		arrive := func() {
			w.logs["formulary"] = append(w.logs["formulary"], fmt.Sprintf(`%s"at_us":%d}`+"\n", first, w.Now.UnixMicro()))
		}
		if usedAgain {
			w.finish()
			w.Tick(et.Retention / 2)
			arrive()
			w.Tick(et.Retention/2 + time.Hour)
			w.dispense("o", "bob", et.Priced)
		} else {
			w.lead = et.Retention + time.Hour
			w.finish()
			w.Tick(w.lead - time.Second)
			arrive()
			w.Tick(time.Minute)
		}
		w.restore(backup)
		w.unfence()
		if w.Want("o", "dispensed"); usedAgain {
			w.wantCounted("bob", 1, 0)
		}
		w.WantSent("billing")
	}
}
