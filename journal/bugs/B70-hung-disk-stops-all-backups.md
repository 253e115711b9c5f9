# B70. One follower's hung disk stopped all backups, in silence

**Found** by an independent model's test of what the code assumes of other services. There was no backup and no output for 200 s.

**Cause.** The only limit on the stream was HTTP/2's pings, which a process answers without its disk. `--every` passed over a busy cell with no word.

**Fix.** A follower that sends nothing for 30 s is named and given up, and the next try prefers one that has not been asked. Time spent waiting for the store does not count.
`--every` says so when it passes over a backup that has outlasted `--patience`, which covers a hung folder too.

**Cost.** While that disk hangs, one backup in four is 30 s late.

**Test.** `TestAReplicaThatSendsNothingIsGivenUpButASlowStoreIsNot`.
