# N118. A source that was restored gives a restored destination older state than it has

**Showed.** In a review of [N52](N52-copied-state-is-changed-again.md), by a random search of moves and restores among three cells. A hospital moved from a to b, back, and to b again.
Cell a was restored from before the move back, and later b from before the last move. An order that b had kept was `dispensed`, and its dose was missing from the chart. Plain values went back in the same way.

**Cause.** A copy that is made again takes the place of the destination's own values and histories. Here the source has forgotten the tenant's last stay, so its state is the older.
The replay does not make up for it, since the destination still has those tasks' records.
An unfinished move does the same with no earlier stay, if the destination's backup has records from it that the source's lacks.

**Fix.** See `engine/stay.go`. The state must have the changes of just those tasks that the replay will not run.

- A cell knows which stay its state is from, and takes nothing from pages of an earlier one. A task of its own that it had left behind is taken back when its lines are replayed.
- A history that is copied again keeps the entries of the records that only the destination has. A task that is replayed from the top first drops any copy of its entries.
- Every move writes plain values to the set that is not in use, where only a move back did. A record that claims one notes the move that brought it, and until a move has been received it is
  withheld and replayed. That takes the place of [N52](N52-copied-state-is-changed-again.md)'s rule for withholding.
- A third cell may remember a later stay than both ends of the last move. The copy is then made from that cell, since a replay brings back no plain value that is older than retention.

**Test.** `mover/stay_test.go`, which has the first case, and `TestEachPaymentCountsOnceThoughBothEndsOfMovesAreRestored`. That is the random search with any cell restored, and held on 1,400 seeds.
With the last change it lets records expire too, and held on 500. `once/third_cell_test.go` has that change's case.

**Cost.** A tenancy, a page and a task have new fields. A tenant's plain values take twice the room in any cell that it has come to twice.
A destination that takes nothing from the pages also goes without the records that an unfinished move had given the source, so those orders come back from the logs.
If both ends have forgotten a stay, `unfence` also needs the cells that the tenant left since, and a fenced one must begin its own replay first.

**Reviewed.** A second model wrote two more random searches, and found nothing wrong. Each runs with no restore, with one cell restored, and with any. `mover/search_test.go` has the pharmacy's orders in flight
and parked, resends, both orderings, a mover that is killed, moves that are undone, two cells restored at once, and the real `unfence`, which shows the cell only some of the lines. It held on 1,100 seeds with any cell restored,
and on 300 for each other case. In 400 of them a task was taken back 68 times, but none kept an entry that only the destination had, so that rests on `stay_test.go` alone. `once/restored_in_flight_test.go` has payments
with plain values in flight, and held on 300 seeds for each case. Neither search lets records expire, or has a sweep of more than one page. The test that replaced `stale_source_test.go` is the same case.
The copy from a third cell is that model's own.

**Reviewed.** A third model read the copy from a third cell, and found no wrong answer. No cell is passed over that could remember a later stay, an ordinary move's source never gives such pages,
and a page's seal is checked against the cell that gave it. With that change `mover/search_test.go` held on 500 seeds with any cell restored, in which a third cell was chosen some 50 times. No such copy was made between real processes.
One cost is new. If both ends were restored and that third cell stays dead, `unfence --risk-two-owners` leaves the tenant with 503, where it used to copy from the cell that the tenant came from.
`move` asks the same cell, so it fails too until that cell is back or is taken out of the configuration. In the second case the older values are taken, and the command [says so](N145-move-blames-a-timeout.md).

**Reviewed.** A fourth model played that on three cells of real processes: a hospital went from a to c to b to a, and b and a were restored with c dead. It got 503, and was served with all four of its doses
once c was back, and also once c had been taken out of the configuration. No call was made twice. The runbook now has those steps. A pharmacy loses nothing that counts by them, since it has no plain values and retention outlasts the window.
Another application's plain values from before retention are then only on the dead cell's disks, so no fix is possible. A further random search, which was not kept, had two hospitals, calls and replies that were cut off,
replays that died between traces, backups and restores in the middle of a replay, and jumps of time past the window and past retention. It held each `daily_total`, record and bill against the logs on 900 seeds.
