package replica_test

import (
	"fmt"
	"testing"
	"time"
)

func TestACellWithNoAgreedTextTakesItsLeadersOnce(t *testing.T) {
	c := newCell(t)
	for _, round := range []string{"first", "second"} {
		for id, r := range c.replicas[1:] {
			r.Settings = r.Settings.WithAgreed(fmt.Sprint(round, " text of ", id+1))
		}
		c.run(time.Second)
		want := fmt.Sprint("first text of ", c.replicas[1].Status().Leader)
		for id, r := range c.replicas[1:] {
			if got := r.Engine().Settings().Agreed; got != want {
				t.Errorf("replica %d goes by %q, and not %q", id+1, got, want)
			}
		}
	}
}
