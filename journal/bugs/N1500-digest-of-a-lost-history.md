# N1500. A digest from a lost history stopped a sound build

**Found** by the simulator, at seed 171570087413952 of 36f677ca.

**Showed.** After a restore, `a3 stopped: this build decides differently from the one before it`, though both builds had the same rules.

**Cause.** Three restored logs ended at entry 345, and a fourth disk had applied 346. A replica needs the digest of entries that another build decided, and took a peer's if its index and stretch were those of its own log.
But a new leader's first entry is Raft's empty one, which begins no stretch. So the lost entry 346 and the empty entry 346 passed for one. Neither engine was wrong, and 3db4aa1d has the same rule.

The leader had the same mistake, and a worse one. To let a new build take over it copied any peer's digest into the log, even one beyond the log's end.
That stayed there, and stopped every replica that lacked the old build when it got so far.

**Fix.** `digestOf` believes a peer's digest only if this replica's log leads to the very point that came with it: the stretch, the number of entries that are not empty, and their hash.
Both places use it. So does a leader that asks whether any peer will help it, or else a cell would wait for the old build without saying so. Every release sends that point already.

**Left as it is.** The note of a takeover has no hash. It counts only when all five replicas have one, and a restored disk has none unless its replica was stuck.

**Wrong guess.** That one of the latest changes to the engine made a replay differ from a snapshot. They only shifted the seed.

**Cost.** While builds differ, entries that wait for a peer's digest are hashed again. A restored cell whose old build is gone now waits for it, where a lost tick's digest could happen to fit.

**Test.** `TestTheDigestOfALostHistoryStopsNoBuild` builds both cases, and the seed passes. It was not shown on real processes.
