# L9. With a zone down, replicas that disagreed blocked a system and said that they were ready

**Showed.** `timestamp-in-a-call-with-a-zone-down.py`. A call never got three matching votes, every tenant's calls waited behind it, and `/readyz` said 200.

**Cause.** Each silent replica was counted as one that might agree, for ever.

**Fix.** Such rules can't be served, so the cell says so. It halts as `diverged` when three digests of the oldest checkpoint that is kept are known, and no
three agree on that or a later one. That gives late digests three seconds. The halt ends by itself once three agree.

**Test.** `TestAMissingDigestIsAwaitedAndThenThreeThatDifferHaltTheCell`.

**Cost.** With two replicas down and one of the other three diverged, the cell halts until a fourth returns, even if its calls would still have matched.

**Tests replaced.** `TestAMissingDigestIsNoDisagreement` demanded that three replicas that differ never halt, which is this bug. Its replacement demands no halt
for two seconds, and a halt after seven, in the same cases and one more.

**Reviewed.** A second model read the rule for false halts, with peers that lag and a leader that replays, and found none that lasts. The replaced test was
checked: it keeps both of its cases and the recovery from one disk, and adds a case.
