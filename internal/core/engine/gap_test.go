package engine_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func wantGapOnceAllHasExpired(t *testing.T, c *et.Cell, through uint64) {
	t.Helper()
	c.Tick(et.Retention + time.Hour)
	c.Tick(time.Second)
	if export := c.Export(0); export.Expired != through || len(export.Records) > 0 || export.Through != export.Last {
		t.Errorf("cell %s exports %+v, want a gap through slot %d", c.Cell(), export, through)
	}
}

func TestExpiredCancellationsOfOrdersThatNeverCameAreNoGap(t *testing.T) {
	const through = 2
	c := et.New(t)
	cancelAs(c, "ward", "before")
	c.Dispense(c.Order("o1", "ann", "saline"))
	cancelAs(c, "ward", "after")
	c.Tick(time.Second)
	cancelAs(c, "ward", "later")
	cancelAs(c, "ward", "last")
	wantGapOnceAllHasExpired(t, c, through)
}

func TestExpiredCopiesAreAGapOnlyWhereTheirOrdersEnded(t *testing.T) {
	a, b := twoCells(t)
	a.Dispense(a.Order("o1", "ann", "saline"))
	move(t, a, b)
	wantGapOnceAllHasExpired(t, a, 1)
	wantGapOnceAllHasExpired(t, b, 0)
}
