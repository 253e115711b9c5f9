# N257. A read that was under way as a fence was lifted left out the replayed doses

**Showed.** In `outsider/run unfence` at f69304b4, with the seed 605165, four reads were answered at a position from the middle of the replay. In a shorter case two followers were paused for 0.2 s during `unfence`,
and then answered that a patient had no doses, in three runs of three.

**Found by** the tester of the promises.

**Cause.** A read takes its position when its entry is applied, but is first tried at the end of that batch of entries. If the lifting of the fence was in the same batch, no halt refused the read, and it left out every dose above its old position.

**Fix.** A read also notes the cell's incarnation, which changes when a fence is lifted. If that has changed by the time it is tried, it gets 503 (`tryRead` in replica/clients.go).
To refuse it as its entry is applied would have missed a read that came just before the fence.

**Test.** `TestAReadThatAFenceIsLiftedBehindIsNotAnsweredAtItsOldPosition` fails without the fix. The tester's script got no wrong answer in three runs.

**Cost.** None.
