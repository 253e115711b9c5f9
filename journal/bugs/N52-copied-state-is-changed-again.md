# N52. A replay changed a plain value again that an unfinished move had copied

**Showed.** In a review of [N20](N20-replayed-dose-counts-twice.md), with an application that keeps balances. In the lost time a tenant arrived, a task committed, and a move
back began. After the replay, one transfer of 5 had left a balance of 10. A task that was replayed earlier also saw the changes and entries of later ones. The pharmacy keeps no plain value.

**Cause.** The pages of an unfinished move overwrote the destination's own copy of the tenant's state. That cell is also the one from which the restored cell copies the tenant
again, so the replay started from a state that already had some of the forgotten tasks' changes.

**Fix.** See `engine/handedover.go`. A move back writes plain values under a second set of keys, which takes over with the receipt. So the values that are copied again are those that
were handed over. The records of the lost tasks that claim one are withheld, and those tasks are replayed. A lost task's entry in a history comes only with its record, and at its
old position. That replaces N20's fix. Every other record is still given, so the pharmacy gets back all the orders that it did before.

**Test.** `TestAChangeThatAnUnfinishedMoveCopiedIsMadeOnceByAReplay`, which takes the place of `copied_state_test.go`, and `TestAReplayedTaskOverlooksALaterEntryThatAnUnfinishedMoveCopied`.

**Cost.** A tenant's plain values take twice the room in a cell that it has moved back to. A lost task that claims one is forgotten like any other, though an unfinished move had copied its record.
A tenancy, a page and an entry have new fields. Older disks load, but the unfinished moves on them are not mended.
Once a tenant with plain values has moved back, its cell can't return to a build that lacks the second set.

**Reviewed.** A second model wrote `TestEachPaymentCountsOnceThroughMovesUndoneMovesExpiryAndRestores`: the real mover, killed at random, among three cells that restart from their
checkpoints at every step, with moves undone, records expiring, and one cell restored again and again. 400 seeds held. With any cell restored it found [N118](N118-restored-source-gives-older-state.md), whose fix changed which records are withheld.
An upgrade in mid-move was only read: a sweep that an older build began goes on in the first set, and the receipt keeps that set. The test that replaced `copied_state_test.go` has its case, and more.

**The older disks, again.** The fix is in format 11, so only a move that was unfinished on a disk of format 7 lacks its marks. A dose does not count twice there: `dropCopiedEntries` retracts a restarted task's copied entries by its id, which needs no mark.
We built the engine to give every entry again, as it does those with no mark. Both tests of [N20](N20-replayed-dose-counts-twice.md) passed, and both failed once `dropCopiedEntries` was taken out too. No real disk of that kind was played.
A plain value that such a move overwrote can't be mended, since format 7 kept no other copy. The pharmacy has none.
