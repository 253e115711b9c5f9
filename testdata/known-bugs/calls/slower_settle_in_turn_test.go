// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

func TestDoubtsClearAtASystemThatTakesTwoSecondsForEachQuestion(t *testing.T) {
	s := atRest(t, defaultSetup())
	s.awaitDispensed(s.placedApart(0, plainDrug))
	s.system("cabinet").settleTime = 2 * time.Second
	s.loseCalls(25, 5*time.Second)
	s.expectAllOverWithin(2 * time.Minute)
}
