# N3311. A later link seems to bring back an early removal

**Open.** The cause is from the trace and the code, and no fix has confirmed it. It was not tried on real processes.

**Found by.** The simulator: `unidose-lab sim --ward --seed 121382753041193`.

**Showed.** `wrong_count`. Two removals, for `p1` and `p0`, named `p1`'s prescription before it had terms. Once it had them it showed one dose. After a link of `p1` at 19 s it showed two.

**Cause.** `course.judgeEarly` drops another patient's early removal for good only when a task saves the tally. Until then each read judges it anew, by the links of that moment. So whether a later link brings it back depends on whether a task came between.
A return for `p0` had come off meanwhile. `readCourse` gives no tally for another patient's prescription, so the list never learned of that.
It can count a dose more, and only for ids that are by then one patient's.

**Fix to try.** Choose one rule. Either keep such a removal listed, so that any later link counts it, as `mention.go` does with early statuses. Or judge it once, by the links as they stood when the terms came. The audit has the second.
