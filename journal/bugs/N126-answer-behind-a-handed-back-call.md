# N126. The engine panicked when a call in doubt was answered behind one that had been handed back

**Showed** in the engine's tests, on review of [N104](N104-handed-back-early.md). A shim handed back the first of two calls of one bin as late. The second went into doubt, and was then answered.
The engine followed a nil pointer as it applied that reply. Every replica applies the same entry, so the whole cell would have stopped.

**Cause.** `conclude` kept the claim just ahead, and walked the lane from there after the answer. Since N104's fix, an answer takes the handed-back calls ahead of it out of the lane, which blanks their claims.

**Fix.** `conclude` lists the doubts ahead before it ends the attempt (`internal/core/engine/call.go`).

**Test.** `TestACallInDoubtIsAnsweredBehindOneThatWasHandedBack`, which panics without the fix. It also holds that a doubt further ahead is still settled at once.

**Cost.** None.

**Reviewed.** A second model searched the engine at random with made-up applications of up to seven calls, some sharing a lane. Calls were handed back among doubts, bad replies, closed epochs
and resolutions, under both orderings, with a restore after every entry. No run met this panic. The search found [N147](N147-started-call-stays-held.md), [N148](N148-probe-waits-for-itself.md) and
[N149](N149-handed-back-behind-a-dropped-read.md). With those mended, 8,000 more runs found no call made twice, no lane out of order and no stuck task. No test was replaced.
