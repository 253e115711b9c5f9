package engine_test

import (
	"fmt"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// bar has removals of those patients name the id o1, and lets the clock move on after each. A second bar renews the first.
func bar(t *testing.T, c *et.Cell, patients ...string) {
	for _, patient := range patients {
		m := movementOf(c, "of-"+patient, pharmacy.Taken, 1, "o1")
		m.Patient, m.Drug = patient, "saline"
		offerMovement(t, c, m)
		c.WantSent("formulary", m.ID+"~m")
		c.Reply("formulary", m.ID+"~m", et.Free)
		c.Tick(time.Millisecond)
	}
}

func TestWhatTakesThePlaceOfABarMovesThoughTheOtherCellHasTheBar(t *testing.T) {
	for _, patients := range [][]string{{"bob"}, {"bob", "carl"}} {
		for _, cancels := range []bool{false, true} {
			t.Run(fmt.Sprint(patients, cancels), func(t *testing.T) {
				a, b := twoCells(t)
				bar(t, a, patients...)
				move(t, a, b)
				if cancels {
					withdraw(b, &wire.Cancel{Id: "o1"})
				} else {
					b.Dispense(b.Order("o1", "ann", "saline"))
				}
				for _, cells := range [][2]*et.Cell{{b, a}, {a, b}, {b, a}} {
					move(t, cells[0], cells[1])
					if !cancels {
						cells[1].Want("o1", "dispensed")
					}
				}
				if cancels {
					a.Offer(a.Order("o1", "ann", "saline"))
					a.Want("o1", "failed cancelled")
				}
			})
		}
	}
}

func TestTheRecordOfAnOrderThatPassesABarReachesACellThatHasACopyOfTheBar(t *testing.T) {
	a, b := twoCells(t)
	bar(t, a, "bob", "carl")
	move(t, a, b)
	move(t, b, a)
	a.Dispense(a.Order("o1", "ann", "saline"))
	move(t, a, b)
	b.Want("o1", "dispensed")
}
