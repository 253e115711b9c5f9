# B49. A crash took answered reads off the trail

**Found by** two independent models' tests, of storage and of the documented caveats.

**Showed.** One kill lost up to 5 of 20 answered reads. Behind one token's 50 lists of 1,000, on disks that sync in 40 ms, it lost pages that were 3 s old, and 38 to 70% of another token's reads got 503.

**Cause.** A read was answered as soon as its event was queued. All tokens shared that queue, which drained 256 events a commit, and only the age of its oldest event held readers back.

**Fix.** A read is answered once its event has been committed. So are another token's resend and a cancellation that is too late, which show a record too. Each token has a queue of its own, and each batch of up to 1,024 takes from all in turn. A token adds no more while it has 4,096 waiting. There is no pause between batches.

**Weighed, or tried and dropped.** One event for a page would be cheaper, but a patient's trail finds events by a mark of one patient, so that needs a new stored form.

**Cost.** Each read that shows a patient's data waits for one more commit, or up to two if a batch is under way. So does each page of an export or a move. Under steady reads a replica proposes a batch for every commit, where it proposed 20 a second. A refusal shows nothing, and is still not waited for.

**Test.** `TestAReadIsShownOnlyOnceItIsStoredAndNoEventIsStoredTwice`, `TestAReaderWhoFillsTheTrailWaitsAlone` and `TestLosingTwoReplicasLosesNoReadThatWasAnswered`. The first and the last replace tests that allowed the lost second.
