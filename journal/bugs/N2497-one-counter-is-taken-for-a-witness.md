# N2497. The simulator takes one counter for enough to deny wrong wall clocks

**Showed.** Seed 163679587266519: an order is refused as too new. The cell was off for 59 minutes, and came back with three machines. Two had rebooted, and all three wall clocks were 83 minutes slow.

**Cause.** The [guarantees](../../docs/guarantees.md#if-clocks-are-wrong) do not cover wrong wall clocks after a stop with reboots. The check excuses that only if three machines have rebooted.
But what counts is how many counters ran through the stop and were heard, which here was one. The same readings would come from right wall clocks and one faulty counter.

**Fix.** The check also excuses a cell most of whose wall clocks are wrong, once a tick has heard a rebooted machine and under three counters that ran through. The product is unchanged.
