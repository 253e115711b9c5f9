# N215. After a restore, no cell exported the orders that had moved in the lost time

**Showed.** On real processes. An order was dispensed in cell a after its backup, and its hospital moved to b. Cell a was restored and unfenced. Cell b had the record, but neither cell's export did, and the trail did not say who had placed it.
In a random run with 9 restores, that befell 86 of 1,078 orders.

**Found by** the tester of the operator's tools.

**Cause.** An export and the trail leave out the records that came with a move, since the cell that ran those orders gives them. A restored cell has forgotten them, and its replay passes over a hospital that it no longer owns.
Its own orders that are copied back to it count as copies too.

**Fix.** Both can now be asked for the copies. `unidose trail` always asks, and prints each order's line once. `export --copies` is now step 6 of "A fenced cell", for every cell of the region, and `unfence` says so.
That step already had the archive read some slots again, and so drop the orders that it has.

Two ways that need no such step were weighed, and not written. The restored cell could take those records back. But it would then hold records without their entries, which a later copy from it takes for complete ([N118](N118-restored-source-gives-older-state.md)),
and `unfence` would first have to read the other cell's whole week. Or the other cell could be told to export them. But its archive has passed those slots already, so a person would still have to start it again.

**Test.** `TestAnOrderThatMovedInTheLostTimeIsStillInTheTrailAndTheExportOfCopies`.

**Still open:** the ordinary export of every cell lacks such an order, and exits 0. `export_after_a_lost_move_test.go` shows it. Step 6 is a way round that, and no fix was tried in code.

**Cost.** A flag, and the parameter `copies` on two routes. After a restore an order may be exported more than once, as it could before, and the promise now says so. An archive that was up to date at the loss has had these orders all along.
Any other lacks them until step 6 is taken.

**Reviewed.** A second tester saw the test fail without the fix. In the first case the trail now has its line, and the ordinary export still lacks the order. On real processes, after moves both ways with a deferred order and a restore of each cell,
the trail had one `placed` line for each order. After two random runs, one of them with restores, `export --copies` of all cells had just the orders that the cabinet had released as dispensed, and none of those in another state.
