# N25. A hospital that its cell had lost was copied again, and served with no replay

**Showed.** In a review of [the replay](R1-replay.md). A cell lost its disks with all its witnesses, so it was not fenced, and a hospital that had moved there was
redirected back and forth. `move` copied it again. The cell then served it without its lost orders, and billed its parked orders afresh.

**Cause.** Only a cell whose fence had once been lifted was fenced by such a copy. Any other was taken to have been handed the hospital too early, which
the door no longer allows.

**Fix.** The exception is gone. Records that are copied again outside a replay fence any cell.

**Test.** `TestAMoveFencesADestinationThatLostAHospitalAndWasNeverFenced`.

**Cost.** That cell stops until its logs have been replayed.

**Tests replaced.** `TestAHandOverThatCameBeforeTheCopyFencesNoCellThatWasNeverRestored` asserted the exception, with a step that it gave straight to the engine.
`TestAnAdminsTokenCanForgeNoPartOfAMoveAndLeavesATrace` shows that the door refuses that step.

**Reviewed.** A second engineer checked the replaced test, which asserted this bug, and read whether an admin's token can now get a destination fenced. It can only by way
of a source that is fenced or has never had an order, as SECURITY.md says.
