# N264. An order that waited through `unfence` was told of another patient's dose as its own

**Showed.** On real processes, at all three doors. Ann's order was dispensed, and the disks were rolled back. The cell admitted another patient's order under the same id, and its sender waited while the cell was fenced and replayed.
That sender got AA, 201 or 200, though its dose never left.

**Found by** the model that tested the fix for [N257](N257-read-behind-a-lifted-fence.md), which did not cause it.

**Cause.** The replay put Ann's order under the id, so nothing woke the request. When its wait ended, `Cancel` answered with whatever record the id then had.

**Fix.** If a fence has been lifted since the order's entry was applied, that answer is 503, as it is for a read. The resend gets its own record, or is told that the id is taken. The testing model wrote the change.

**Test.** `TestAnOrderThatWaitsThroughAReplayIsNotToldOfAnotherOrderUnderItsID` fails without the fix. The testing model's script got 503, 503 and AR in two runs of two.

**Cost.** An order that is still pending when its wait ends gets 503 and not 202, if a fence was lifted during that wait.

**Reviewed.** A second model saw the test fail without the fix, and the first case got 503, 503 and AR. With real processes, orders under reused ids then waited through `unfence` at all five replicas.
In two runs all ten got 503, and 422 when sent again. Without the fix all five of one run got Ann's record. A true resend that waited beside them got its own `dispensed`, and no dose left twice. Streams were not played.
