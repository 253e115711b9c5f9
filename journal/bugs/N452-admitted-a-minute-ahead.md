# N452. Orders are dated a minute ahead while clocks jump (open)

**Showed** at the simulator's seed 9132126750317, whose faults are jumping clocks, pauses and slow disks. The audit found `admitted_at` about 64 s ahead of the true time. It found no lost or doubled dose.

**Not traced.** Either the cell followed too few wrong clocks, or three were wrong and the simulator's allowance missed that. Replay it with `unidose-lab sim --seed 9132126750317 --trace`.
