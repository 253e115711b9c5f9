# N215. After a restore, no cell exported the orders that had moved in the lost time

**Showed.** On real processes. An order was dispensed in cell a after its backup, and its hospital moved to b. Cell a was restored and unfenced. Cell b had the record, but neither cell's export did, and the trail did not say who had placed it.
In a random run with 9 restores, that befell 86 of 1,078 orders.

**Found by** the model that tested the operator's tools.

**Cause.** An export and the trail leave out the records that came with a move, since the cell that ran those orders gives them. A restored cell has forgotten them, and its replay passes over a hospital that it no longer owns.
Its own orders that are copied back to it count as copies too.

**A first fix.** Both can now be asked for the copies. `unidose trail` always asks, and prints each order's line once. `export --copies` is now step 6 of "A fenced cell", for every cell of the region, and `unfence` says so.
That step already had the archive read some slots again, and so drop the orders that it has.

Two ways that need no such step were weighed, and not written. The restored cell could take those records back. But it would then hold records without their entries, which a later copy from it takes for complete ([N118](N118-restored-source-gives-older-state.md)),
and `unfence` would first have to read the other cell's whole week. Or the other cell could be told to export them. But its archive has passed those slots already, so a person would still have to start it again.

**Test.** `TestAnOrderThatMovedInTheLostTimeIsStillInTheTrailAndTheExport`.

That left the ordinary export of every cell lacking such an order, with exit 0.

**Cost.** A flag, and the parameter `copies` on two routes. After a restore an order may be exported more than once, as it could before, and the promise now says so. An archive that was up to date at the loss has had these orders all along.
Any other lacks them until step 6 is taken.

**Reviewed.** A second model saw the test fail without the fix. In the first case the trail now has its line, and the ordinary export still lacks the order. On real processes, after moves both ways with a deferred order and a restore of each cell,
the trail had one `placed` line for each order. After two random runs, one of them with restores, `export --copies` of all cells had just the orders that the cabinet had released as dispensed, and none of those in another state.

**The fix.** A hospital's home has `forgotten_move`, which only rises. A cell exports its copies of the orders from before that move. The restored cell sets it when its replay brings a departure that it lacks,
so a crash of `unfence` can't lose it. `unfence` then tells the other cells, with the sealed home, and asks them for theirs, in case this cell once knew. Later moves carry it. Without a restore it is zero, and nothing changes.

**How the rest was found.** The seeded search of moves and restores now holds the plain exports against the released doses. Without the fix 18 of its 48 runs lack an order. With the first form of it, 5 of 1,200 still did:
an order that owed a bill had moved in, ended, and been copied out by a move that never finished, all in the lost time. The restored cell got it back as a copy of a copy. So a cell that is given such a record again sets the mark too.
Then none of 1,600 runs lacked one, and none of the 400 with no restore had one twice.

**A wrong step.** The listing of attempts read the same export, so a replay took the newly exported copies for calls that the cell remembers. In 2 of 1,200 runs an entry in the register was then made twice.
That looked like an old bug, until 1,500 runs of the old build had none. The listing now reads `Ended`, which has no copies, and both seeds are kept.

**Weighed.** To have only the owner export the copies loses them if the hospital moves between the exports of two cells. To file them again in new slots would serve an archive that follows a cell by its slot,
but takes a scan of the whole week. So such an archive must read the other cell again from the start, and `unfence` names the cell. That matters only if the archive was behind the restored cell at the loss.

**Cost.** After such a restore, that hospital's earlier orders can be in more than one export until they pass retention. The trail takes an export's page that had one copy for one that had all.

**A second model's review.** It read the fix, and played 250 new seeds in each of the search's four modes. No order was lacking, and none was exported twice without a restore. The changed test of real processes keeps its check of `--copies`,
and adds three of the plain export. By reading, a cell that `unfence` is told to leave unasked does not hear of the forgotten move then, so its copies may still need `--copies`.
