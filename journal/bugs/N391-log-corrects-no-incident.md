# N391. A system's log corrected no incident

**Showed.** In the engine's tests. A voided call got a late reply with a bad count, and the log had the whole reply. Its order stayed in doubt after `reconcile`.
By the same cause, a second performance that replied no, and that the log showed as a yes, was never counted.

**Found by** a second model's review of [One ref, one performance](../refs.md), which says that a partial reply always yields to the log.

**Cause.** Only a shim's reply went to `correctIncidents`. A line of a log was paired with its incident by ref, and then had nothing more to say.

**Fix.** Each line whose ref no other line has now corrects that ref's incident. Lines that share a ref don't, or a yes would correct the no of another performance.

**Test.** Four rows of `TestEachRefIsOnePerformanceHoweverPartialItsReplies`.

**Checked** by another model, by reading. It found no error. A line replaces only a partial truth or one that left less to count, so showing a log again changes nothing.
