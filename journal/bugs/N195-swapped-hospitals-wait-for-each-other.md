# N195. Two cells that were restored with their memory, and had swapped hospitals, wait for each other

**Showed.** In a review of [N194](N194-first-run-lacks-a-resend.md), with its fix and without it. In the lost time one hospital moved from cell a to cell b, and another from b to a. A third cell remembers both moves.
Then a and b were both resumed with their memory, and the time was confirmed in each. Each cell's copy of the records that it awaits is refused, as the source's time "was corrected within the last day", so `unfence` exits 1 for both.
That ends by itself a day after `confirm-time`. Nothing is lost or released twice.

**Cause.** No records are copied from a cell whose window a correction has lengthened, since they may have been dated too early (`TooFarAhead` in engine/copy.go). A replay takes the correction back, but only after the cell has been given the records that it awaits.

**Still open:** all of it. `swapped_hospitals_test.go` shows it. No fix was tried in code, for lack of time. To copy regardless could end a dose's day early, if the source dated it while it was behind.
A fix would have to show each cell its latest lines, and cut, before the copy, and N194 shows that a cut before the last page is not safe.

**A way out** is `unfence --risk-two-owners` for one cell, which goes on without its copy. With the engine's steps of that played for cell a, cell b's copy was then taken. The hospital that a awaits gets 503
until `move` is run for it, which fences a again, as the runbook says. That last step was not played here.

**Reviewed.** A second engineer read the test and the copy's checks, and sees no small, safe fix. Three were weighed, and none was written:

- To compare with the destination's corrected window would let this test's copy through, as both cells have the same correction. But the destination's replay then cuts that by its own lines, and a dose that the source dated while it was behind would end early.
- To let through only what the source dated before it was resumed needs the moment of that, which no entry shows ([N197](N197-reboot-while-behind.md)).
- To have the destination take on the source's correction, and never cut it, looks safe. But it changes pages and the cut, and all of that cell's doses would count for longer by the lost time, so it trades a stop for wrong rejections.
