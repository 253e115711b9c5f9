# N257. A read that was under way as a fence was lifted left out the replayed doses

**Showed.** In `outsider/run unfence` at f69304b4, with the seed 605165, four reads were answered at a position from the middle of the replay. In a shorter case two followers were paused for 0.2 s during `unfence`,
and then answered that a patient had no doses, in three runs of three.

**Found by** the model that tested the promises.

**Cause.** A read takes its position when its entry is applied, but is first tried at the end of that batch of entries. If the lifting of the fence was in the same batch, no halt refused the read, and it left out every dose above its old position.

**Fix.** A read also notes the cell's incarnation, which changes when a fence is lifted. If that has changed by the time it is tried, it gets 503 (`tryRead` in replica/clients.go).
To refuse it as its entry is applied would have missed a read that came just before the fence.

**Test.** `TestAReadThatAFenceIsLiftedBehindIsNotAnsweredAtItsOldPosition` fails without the fix. The testing model's script got no wrong answer in three runs.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix, and the first case gave no wrong answer in three restores. With real processes, two paused followers of each cell were then sent both reads at the JSON and FHIR doors,
and resends by JSON, HL7 and a stream. Of about 31,000 requests, across 4 restores, 13 moves, 10 installed snapshots and 10 runs of `confirm-time`, none got a stale answer. Without the fix, the same script got six in five restores, all from the JSON read of doses.
A halt for the clocks was not played. An operator's read that works during a halt can now also get 503 just as a fence is lifted.
An order that waits has a gap of the same kind, which this fix does not close: [N264](N264-waiting-order-gets-anothers-record.md).
