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

**Reviewed.** A second model checked the replaced test, which asserted this bug, and read whether an admin's token can now get a destination fenced. It can only by way
of a source that is fenced or has never had an order, as SECURITY.md says.

Another model looked for a way to fence a cell that was never restored. It must first await a hospital, so it must lose the last page between
giving its word and getting the receipt. No late or repeated step does that: `TestNoOrderOfLateAndRepeatedStepsFencesACellThatWasNeverRestored` plays thousands
among three cells. By reading, only an `undo` at the destination does, and the door takes that only if the source is fenced or has never had an order. An admin's token can
so fence the destination of such a source, as SECURITY.md says that it can by a lie in a replay. So can a receipt that comes after its source was restored and unfenced.
`TestAReceiptFromTheLostTimeCostsAReplayAndNoOrder` confirms that, and shows that no order is lost. It needs a `move` that outlives the whole restore, so the runbook has the operator stop it. The
destination can't just refuse that receipt: were the source's newer disks put back, each cell would name the other for good. `move --undo` sends its step only to the source.
The replaced test wanted the very behaviour that loses orders. What it guarded is held by the door's test, whose hand-over would otherwise be taken, and by the new one.

That receipt is no bug under the contract, as a third model read it. The contract forbids a fence under the faults that a cell must survive. This one needs a whole cell to be restored, which is beyond them,
and a `move` of the lost time that is still running, against step 3 of the runbook. Until the replays the destination serves nothing of that hospital, so no promise about an order is broken.
