# N2497. The simulator takes one counter for enough to deny wrong wall clocks

**Showed.** Seed 163679587266519: an order is refused as too new. The cell was off for 59 minutes, and came back with three machines. Two had rebooted, and all three wall clocks were 83 minutes slow.

**Cause.** The [guarantees](../../docs/guarantees.md#if-clocks-are-wrong) do not cover wrong wall clocks after a stop with reboots. The check excuses that only if three machines have rebooted.
But what counts is how many counters ran through the stop and were heard, which here was one. The same readings would come from right wall clocks and one faulty counter.

**The first fix was too wide.** One reboot with three machines heard excused every later refusal, whenever the clocks went wrong.

**Fix.** The excuse needs a tick that heard a new boot and under three known uptimes, and a time that was over half a second wrong at that tick. It holds only while the time is wrong.
That replaces the older excuse for three reboots too, which asked neither. The product is unchanged.

**Test.** `TestAGapExcusesARefusedDateOnlyIfTheClocksWereWrongThenAndStillAre`. 200 seeds with jumps of the clocks and reboots passed.
