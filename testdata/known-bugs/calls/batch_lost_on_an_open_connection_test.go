// Copy to: internal/core/engine

package engine_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// A batch is asked once an epoch. If it is lost and the epoch goes on, each call takes a round trip again.
func TestABatchThatIsLostOnAConnectionThatStaysOpenIsAskedTogetherAgain(t *testing.T) {
	c, ids := longLaneInDoubt(t, "cabinet")
	c.WantSent("cabinet", questionsNewestFirst(ids[:19])...)
	c.TimeOut()
	c.Reply("cabinet", "o18", et.Void)
	asked := map[string]bool{}
	for _, vote := range c.Epoch("cabinet").Stream() {
		asked[vote.Call] = true
	}
	for _, id := range ids[:18] {
		if !asked[c.Call("cabinet", id, 1)] {
			t.Fatalf("%s is not asked about, and waits for its turn", id)
		}
	}
}
