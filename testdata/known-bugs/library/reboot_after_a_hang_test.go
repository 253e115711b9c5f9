// Copy to: internal/lab/sim

package sim

import "testing"

// The simulator can't hang, so rules that never return are an old build that never runs again. A fix will need
// evidence that the old build can't pass the entry, and this test must then supply it.
func TestAMendedBuildTakesOverThoughAMachineRebootedAfterTheRulesHung(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		finished := s.placed(plainDrug)
		s.awaitDispensed(finished)
		s.crashWithAnEntryThatNobodyApplied()
		s.cell.replicas[0].losePower()
		s.startAllOn(s.newBuild(false))
		s.awaitDispensed(s.placed(plainDrug))
		s.expectStillDispensed(finished)
	})
}
