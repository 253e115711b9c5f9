# N2816. The serial check knows only the whole window's edge

**Fixed, in the check.** A sweep of fresh seeds found it: 167251913309073, with prescriptions.

**Shows.** The cell sent `daily_total` 3, and the serial run 2. The window was 2 s, the prescription's `early_s` 1, and the earlier dose 1.54 s old.

**A wrong guess.** The terms changed to an `early_s` of 0 at about that time, so we thought that one side took the wrong terms. The trace shows the change at position 34 and the order at 29, and both sides took the old terms.

**Cause.** The cell had lost its majority, and so had widened its window by a margin of 5.04 s, as the contract allows. The check leaves a task unjudged if an entry is within that doubt of the window's edge.
It knew only the whole window, and not the one that `early_s` shortens. The audit, which has its own rule for `early_s`, passed the run.

**Fix.** A workload says by how much a docket's terms shorten the window, and the check allows the same doubt at that edge. With no doubt about the time it is as exact as before. The seed is in `failed-seeds.txt`.
