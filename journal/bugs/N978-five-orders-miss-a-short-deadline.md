# N978. Five orders in a row miss a deadline of half a second

**Found** by the simulator's test of raises, at seed 277037345631985, just after the fix of [N1463](N1463-demand-on-probes-lapses-late.md).

**Shows.** `no progress: cell a saw none of 5 new tasks through`. The healed cell dispensed an order, and the next five failed for `deadline`.

**Cause.** Not traced. Each made two lookups of up to 0.2 s in turn, so they may rightly have been late, and the check may ask too much. But all five had both replies by the time that they failed.

**Fix.** None yet. If the check is wrong, it should lengthen the deadline before it demands service.

**Still open.** `testdata/known-bugs/run N978` plays the seed. `internal/lab/sim/testdata/open-seeds.txt` lists it, so the two sweeps of upgrades expect that very failure of that seed, and no other.
