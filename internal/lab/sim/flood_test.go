package sim

import (
	"testing"
	"time"
)

func TestAFloodMovesNeitherTheLeadNorTheClientsUnlessItCripplesTheLeader(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		flooded := s.cell.leader()
		var flood func()
		flood = func() {
			flooded.do(flooded.core.NoteFlood)
			s.after(100*ms, flood)
		}
		flood()
		s.wait(slice)
		flooded.drag.stall = 150 * ms
		s.expectNoChangeOfLeader(10 * time.Second)
		s.expectAvoided(nil, "")

		flooded.drag.stall, flooded.slowness.log = 0, time.Second
		s.awaitSuccessor(flooded, 3*time.Second)
	})
}
