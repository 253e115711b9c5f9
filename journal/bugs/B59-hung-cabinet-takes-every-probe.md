# B59. A hung cabinet's orders took every turn to probe the register

**Found by** an independent model's check of clients' records under faults.

**Showed.** One cabinet hung while its hospital went on ordering, and the register's shim was restarted. In most runs all 25 controlled orders of another hospital failed.

**Cause.** The hung cabinet's orders were the oldest, so each turn went to one of them, and each lasted twice as long.

**Fix.** They still take the turns that are free, but [yield](../a-probes-own-trouble.md) to any order of a cabinet that is not stalled. In the same run the longest wait is now 3 s.

**Test.** `TestAHungCabinetsEverLongerTurnsHoldUpNoOtherCabinet`.
