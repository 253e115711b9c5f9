# N90. With both ends of a move restored, a task that was in flight changed its state twice

**Showed.** In a test that was written against the fix of [N52](N52-copied-state-is-changed-again.md). Two cells had both forgotten a move, and a third told them of it. A task
had committed at the source's backup, and had not ended. After the replays its transfer had been made twice. Its entry counted twice too, once N52's fix had replaced that of [N20](N20-replayed-dose-counts-twice.md).

**Cause.** The source discards the tasks in flight of a tenant that has left, and keeps what they had stored. The destination copied that state with no such task, and ran the task again from the logs.

**Fix.** A discarded task that has stored its changes is left behind, as a parked one is. The destination then only gives it the replies that it lacks.

**Test.** `TestAChangeThatARestoredSourceHadMadeIsNotMadeAgainByARestoredDestination`, `TestADoseThatARestoredSourceHadInFlightCountsOnceInARestoredDestination`
and `TestAnEntryThatARestoredSourceOwedIsMadeOnceByTheDestination`.

**Cost.** Under total ordering a cell takes parked tasks in a page that is copied again, which it refused. A call that such a task still owes takes its turn by the other cell's position.

**Reviewed.** A second model read what is left behind against what a page accepts, expiry and a later move back, and ran its tests. A random search with both ends of a move restored
found [N118](N118-restored-source-gives-older-state.md), which this fix did not cause.
