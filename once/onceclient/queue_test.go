package onceclient

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestABacklogIsResentAsFastAsItGetsThroughAndNoFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, giveUp := context.WithCancel(t.Context())
		var q queue
		turns := make(chan func(bool), 100)
		for range cap(turns) {
			go func() { turns <- q.wait(ctx) }()
		}
		want := func(when string, count int) {
			t.Helper()
			if synctest.Wait(); len(turns) != count {
				t.Fatalf("%s, %d have a turn, want %d", when, len(turns), count)
			}
		}
		want("at first", minTurns)
		(<-turns)(false)
		(<-turns)(false)
		want("after two got through", minTurns+2)
		for range 5 {
			(<-turns)(true)
		}
		want("after five were refused", minTurns)

		giveUp()
		for synctest.Wait(); len(turns) > 0; {
			(<-turns)(true)
		}
		if synctest.Wait(); q.taken != 0 || len(q.waiting) != 0 {
			t.Errorf("after all gave up, %d turns are taken and %d wait", q.taken, len(q.waiting))
		}
	})
}
