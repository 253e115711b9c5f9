# N100. One slow machine let a dose leave after its deadline

**Showed** in the simulator, on review of [C13](C13-woken-shim.md). The replicas were cut off from each other for longer than the deadline, while the entry that bound the
cabinet's call was being synced. One machine's counter ran at half speed. The dose left when the links were mended.

**Cause.** A call was late only if three of its voters found it so, and a shim acts at the third vote. So each of the first three had a veto.

**Fix.** Every message to the holder of an epoch says how far the cell's time is ahead of its clock. Any three replicas that it hears can find a call late, whether or not they have voted.

**Test.** `TestNoDoseLeavesLateOnTheWordOfOneSlowMachine` and `TestReplicasThatHaveNotVotedYetCanFindACallLate`.

**Cost.** Three slow links from a shim can now have a call handed back early, though its first voter is not among them. That fails no order before its deadline: see [N104](N104-handed-back-early.md).
If slow machines hold the cell's time itself back, a dose can still be late: see [H1](H1-one-wrong-clock.md).

**Reviewed.** A second model read it, and played 1,200 runs in which a shim's counter jumped or its links were cut or slowed just before a bin's deadlines. No order was stuck or ended early, once N104 was fixed.
