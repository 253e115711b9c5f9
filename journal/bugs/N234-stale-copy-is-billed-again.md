# N234. A stale copy of a deferred order outlived its true record, and was billed again

**Showed.** On real processes, as a result of [N214](N214-old-bill-of-a-moved-hospital.md)'s fix. Cell a was backed up while an order was deferred. The order was billed, its hospital moved to b, and a was restored.
Once the true record had expired, b was restored from before the move, with logs that reached back just beyond retention. The order came back from a and was billed again, with no sign.

**Found by** the model that tested the fixes to restores and moves.

**Cause.** The copy was dated by when it was left behind. In a restored cell that is the time of the restore, though the cell has not known since its backup whether the bill is owed.
A copy that was past its retention, and waited behind other slots to expire, was also copied again. That was so before N214 too.

**Fix.** A copy is dated by when it was last known to be owed: by the hand-over, if the cell remembers one, and otherwise by its admission. A cell that copies its records again passes over a parked one that has expired,
as it does a final one. So an order comes back as owed only if any bill of it is younger than retention, and so is in the logs.

**Test.** `TestAStaleCopyOfAnOwedBillDoesNotOutliveItsTrueRecord`, with a case for each half. The testing model's script passes, and so does N214's.

**Cost.** A parked queue has a new field. If the old cell has forgotten the hand-over too, a bill that has been owed for longer than retention is not copied again, and is left to N214's sign and `--whole-since`.

**Reviewed.** A second model saw both cases of the test fail without the fix, and played the first case again on real processes, with a retention of 30 s: billed twice without the fix, and once with it.
A bill that had been owed for longer than retention at the hand-over was made once with no flag, also after the hospital had moved to and fro. If the old cell had been restored too, `unfence` gave the sign `billing:old`,
and the bill was made once with `--whole-since`. The copy that waits behind other slots was played only by the test. No fault was found. One exception was only read: a hand-over dates no copy while the queue
still has tasks at its front that an earlier move left behind. Those copies keep an earlier date, which costs the same as a forgotten hand-over.
