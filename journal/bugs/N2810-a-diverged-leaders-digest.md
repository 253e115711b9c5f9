# N2810. A diverged leader's digest stops a replica of a later build

**Fixed.** `TestAReplicaThatDecidesOtherwiseTellsNoClient` failed once in CI. It gave no wrong answer.

**Shows.** A leader decides an order otherwise than its peers, and stops at its next checkpoint. Its machine is wiped and given a mended build.
That build fetches a snapshot, replays the entries after it, and stops: "this build decides differently from the one before it".

**Cause.** Each tick carried the leader's own digest, for replicas of other builds to check themselves against. The log kept it after the leader had been found wrong.
The real test met it only when its odd replica happened to lead, which is why it had passed for so long.

**Rule.** A tick carries only a digest that three replicas have reached, as an answer does. That is one tick older than before.
`TestALeaderThatDecidesOtherwiseLeavesNoDigestInTheLog` failed under 7 of its 32 seeds before, and none after.

**Not covered.** A peer that has diverged and not yet stopped can still give its digest directly. The other build then stops with its disk untouched, and serves once it is started again.
