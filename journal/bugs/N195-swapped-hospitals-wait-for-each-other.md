# N195. Two cells that were restored with their memory, and had swapped hospitals, wait for each other

**Closed by [the second model of time](../time-by-agreement.md).** A move carries its source's shelter, so a correction refuses no copy. `TestTwoCellsThatSwappedHospitalsInTheLostTimeCanBothBeginTheirReplays` demands both copies, where the reproduction wanted one. The rest of this file is about the first model.

**Showed.** In a review of [N194](N194-first-run-lacks-a-resend.md), with its fix and without it. In the lost time one hospital moved from cell a to cell b, and another from b to a. A third cell remembers both moves.
Then a and b were both resumed with their memory, and the time was confirmed in each. Each cell's copy of the records that it awaits is refused, as the source's time "was corrected within the last day", so `unfence` exits 1 for both.
That ends by itself a day after `confirm-time`. Nothing is lost or released twice.

**Cause.** No records are copied from a cell whose window a correction has lengthened, since they may have been dated too early (`TooFarAhead` in engine/copy.go). A replay takes the correction back, but only after the cell has been given the records that it awaits.

**Was still open:** all of it. `swapped_hospitals_test.go` shows it. The attempts below each put a wrong answer in place of the stop, and none was kept.

**Three attempts** were written, all for a copy that is made again:

1. The source's window is compared with the destination's corrected window, and not its plain one. That took 5 lines.
2. The same, and the destination then keeps as much of its own correction as the source had. That took 8.
3. A run whose copy is refused for the times still shows its cell the latest lines, which marks the lag and cuts nothing. A source then tells its window as it will be once it is cut. That took about 30.

Each was played with real engines and the real `unfence`, which was run for the two cells in turn, and with the fix of [N200](N200-dose-of-a-hospital-that-left.md), which this work found. Ten hours were lost. Each cell had two hospitals, one of which moved,
and each hospital had a dose from just before the snapshot. Every dose should count for 24 hours. The table says for how long the worst did. In the second row, cell a keeps its correction under any attempt, which is the cost of N50 and makes its own older doses count for 34 hours too.

| Before it was fenced, cell a released | No fix | 1 | 2 | 3 |
|---|---|---|---|---|
| Nothing | both wait | 24 h | **34 h** | 24 h |
| A dose for the hospital that stayed | both wait | **34 h** | **34 h** | b waits |
| A dose for the hospital that left | both wait | **14 h** | **34 h** | b waits |
| The same, and its order had not ended | both wait | **14 h** | **34 h** | **14 h** |

The third came nearest. It mends the case that showed the bug, and makes two cells that swapped behave as two do when only one hospital moved. But so it inherited what was then open of N200: where both cells now wait, a dose would have ended ten hours early.
That has since been mended, and the attempt has not been played again. It would also have a copy rest on logs that were read before the last run, which [N194](N194-first-run-lacks-a-resend.md) warns of, and that was not played.

**A way out** is `unfence --risk-two-owners` for one cell, which goes on without its copy. With the engine's steps of that played for cell a, cell b's copy was then taken. The hospital that a awaits gets 503
until `move` is run for it, which fences a again, as the runbook says. That last step was not played here.

**Reviewed.** A second model read the test and the copy's checks, and sees no small, safe fix. Three were weighed before those attempts:

- To compare with the destination's corrected window would let this test's copy through, as both cells have the same correction. But the destination's replay then cuts that by its own lines, and a dose that the source dated while it was behind would end early.
- To let through only what the source dated before it was resumed needs the moment of that, which no entry shows ([N197](N197-reboot-while-behind.md)).
- To have the destination take on the source's correction, and never cut it, looks safe. But it changes pages and the cut, and all of that cell's doses would count for longer by the lost time, so it trades a stop for wrong rejections.

**The second model was reviewed** by a model that did not write it: see [the review](../time-by-agreement.md#the-review). It ran this bug's test, and moved a hospital between real cells with a window of 15 s, which stayed exact. It tried no new swap.
