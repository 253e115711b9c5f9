# L1. Rules that never returned stopped the cell for good, even once they were mended

**Showed.** `rules-that-never-return.py`, with a loop, `recursion` or `goexit`. The old build stopped again at each start, and the mended one was halted for
`build`.

**Cause.** Only the old build might decide the entry, since nobody knew whether a replica had acted on its decision.

**Fix.** Go can neither interrupt a loop nor survive a stack overflow, so the cell still stops. But a mended build now brings it back
(`internal/core/replica/takeover.go`).
- Before any effect leaves it, a replica notes its applied index and digest beside its marker. The note never goes down, and is believed only with a matching
  marker. A replica with none begins one once it has joined.
- If all five have a note and none runs the old build, a build that reaches the highest note's digest takes over the later entries, by an entry in the log.
  Nothing is decided until that entry is committed.
- A replica may give its note and then start again on the old build. So one that has just started decides nothing until a leader that knows of its start has
  named the latest takeover, and that is committed.
- A replica whose core has been stuck for half a second also syncs its note to its disk, and durably removes it before it acts again (`internal/node/store/lasting.go`).
  After a reboot that note counts once the disk is vouched for, since an older copy of the disk could hold an older one.

**Test.** `TestANewBuildTakesOverFromOneThatWasKilledWithOrdersInFlight`, `TestNoBuildTakesOverWhileOneReplicaCannotSayHowFarItActed`,
`TestReplicasThatGoBackToTheOldBuildDuringATakeoverAgreeWithTheRest` and `TestAReplicaDecidesNothingUntilTheTakeoverThatItsLeaderNamesIsCommitted`.
For a reboot, `TestAMendedBuildTakesOverAfterARebootOnceTheDisksThatWereStuckAreVouchedFor`, `TestASyncedNoteLastsUntilTheReplicaActsAgain` and
`TestTheNoteIsSyncedOnlyWhileTheCoreItselfIsStuck`. With real processes, a reboot
of all five and a vouch, each of the script's three mistakes got 503 before that part of the fix, and 200 with it.

**Cost.** One unsynced write of 60 bytes in each turn that applies an entry. A replica that starts waits for one of the leader's heartbeats before it applies.
Entries have one more field, and heartbeats two. A turn that follows a stall of half a second waits for up to three syncs. A reboot calls for a vouch.

**Tests replaced.** `TestAChangedRuleRewritesNoFinishedOrder` demanded that a crashed cell never serve on another build. It now may, if a checkpoint already
covers the order, so the test also accepts a 200, but only with the order still `dispensed`.
`TestACellThatCrashedWaitsForItsBuildAndRewritesNoOrder` demands what it did, and now sees to it that no checkpoint covers the order.
`TestRestoredDisksThatAreVouchedForWinNoTermOfTheLostHistory` wiped the shims while messages of the lost history were on their way to them, so by chance the cell
was rightly fenced. It now lets those arrive first.

**What stayed open:** if a machine loses its disk after the rules have hung, or loses power before it has synced its note, nobody knows what that replica had acted on, and
the cell stays halted. Four notes bound the calls that were made, but not the answers, which one replica gives alone. To bound those, each answer would have to wait
until three replicas had applied its entry. That the other four are stuck at one entry does not prove that the fifth was,
since the rules may only be slow. `reboot_after_a_hang_test.go` shows it.

**Reviewed.** A second model read the takeover against a return to the old build at each step, a second takeover, unsynced terms, new lives and vouched
disks, and found no way to a second call or a changed answer. A leader did not name a takeover that its log had
dropped: see [N75](N75-leader-forgets-a-takeover.md). The three changed tests were checked: none accepts a rewritten order, and the wait in the third changes no assertion.
A third model added the synced note, and sees nothing left to try for a disk that is lost.
A fourth found that a synced note would outlast a return to a build that knows nothing of it. Every such build has an earlier format, and so refuses the disk. By reading: a slow replica's note is true all the same, a failed sync stops the replica before
it acts, and a suspect neither votes nor answers. An older copy's note counts only on a false vouch. For a lost disk the one fix is the one above, which adds a round trip to every
answer, for the sake of a mistake in the rules that meets a second fault. It was not tried.

**The round trip has now been tried,** for [N1151](N1151-answers-before-a-divergence.md). With it, whatever has left a cell was applied by three replicas, so any three notes would bound it, and this bug would go with that one.
It broke three of the simulator's limits on waits, and would silence a follower that reaches only its leader, so it was not kept.
Without it no fix is possible. The lost replica may have got through a rule that was only slow, and acknowledged a rejection. The other four disks are the same whether it did or not, and a mended build that dispensed that order would change a final record.

**Closed** by [confirmed answers](../confirmed-answers.md): three notes now suffice. `TestAMendedBuildTakesOverFromRulesThatHangThoughTwoDisksAreLost` shows it on real processes.
If three notes are lost, a slow rule can't be told from an endless one, and the cell stays halted.
