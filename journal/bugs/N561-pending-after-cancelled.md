# N561. A cancellation that had got 200 got 202 when it was sent again

**Showed** in `cancel-moves`, seed 361772, at eb21a6da, for one order in 8,843. A cancellation overtook its order and got 200. A second was sent 51 ms after that answer,
and got 202, which says that a cabinet call is out. None ever was, and the order ended as `cancelled`. No fault is needed.

**Cause.** A new task takes the cancellation that overtook it, but heeds it only when it is first run. A second cancellation in the same run of an entry
found a task that had a cancellation and no result.

**Fix.** A running task heeds the cancellation that it has before another is answered.

**Test.** `TestACancellationThatIsResentInItsOrdersOwnEntryIsStillFinal`.
