# N452. The simulator missed a minute for which three clocks were wrong

**Showed** at the simulator's seed 9132126750317, whose faults are jumping clocks, pauses and slow disks. The audit found `admitted_at` about 64 s ahead of the true time.

**Cause: the check, and not the product.** Three wall clocks were 64 s ahead for four ticks, and the cell followed them, as docs/guarantees.md says that it may. The audit allows for as much
error as the simulator saw, and the simulator looked only after each turn of a replica. Slow disks had held back 140 entries, so one turn applied both the step and its end.

**A wrong guess** was that a paused replica's stale reading had made a third wrong clock. Printing each tick's readings showed three fresh ones.

**Fix.** The simulator plays again the ticks that it did not see by themselves. Each now counts toward the allowance, and each is also held to the rule that the time is never ahead of what three clocks have been.
The seed is kept.

**Review.** A second model printed the old allowance beside the new. They were 195 ms and 63,955 ms at this seed, and equal in all 25 cells that had one in 300 other seeds.
