package engine_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestEachEndIsCountedOnceWhoeverAsksAndThroughARestart(t *testing.T) {
	c := et.New(t)
	served, refused, failed := c.Order("served", "ann", "aspirin"), c.Order("refused", "bob", "aspirin"), c.Order("failed", "cy", "aspirin")
	c.Dispense(served)
	c.Place(refused, et.Free)
	c.Reply("cabinet", "refused", et.Empty)
	c.Close("cabinet")
	c.Place(failed, et.Free)
	c.Tick(et.Deadline)
	c.Offer(served)
	c.Offer(failed)
	want := &wire.Ends{Done: 1, Rejected: 1, Failed: 1, FailedMs: c.NowMS(), FailedReason: c.Lookup("failed").Reason}
	for _, got := range []*wire.Ends{c.Ends(), c.Backup().Ends()} {
		if !got.EqualVT(want) {
			t.Errorf("the ends are %v, want %v", got, want)
		}
	}
}
