// Copy to: internal/core/engine

package engine_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// Questions that go apart have a connection each, so they pass each other, and a late call can overtake a void one.
func TestQuestionsThatAreAskedTogetherAgainKeepToOneConnection(t *testing.T) {
	c, _ := longLaneInDoubt(t, "cabinet")
	c.Open("cabinet", et.Ordered|et.Settle)
	c.WantSent("cabinet", "settle o18")
	c.Reply("cabinet", "o18", et.Void)
	votes := c.Epoch("cabinet").Stream
	for _, vote := range votes {
		if vote.Apart && len(votes) > 1 {
			t.Fatalf("%s is one of %d questions, and goes apart", vote.Call, len(votes))
		}
	}
}
