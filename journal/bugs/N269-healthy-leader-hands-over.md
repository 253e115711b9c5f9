# N269. A healthy leader handed over the lead for no reason

**Showed.** In the simulator, with the seed 259626182660192 at 7d04f15d. In a cell with zones, a3 took the lead from a slow a2. Nine seconds later, with no new fault, it handed the lead to a5, which took 6 ms.
The simulator demands that the lead stays put. No order was affected. None of 60,000 seeds shortly before had shown it.

**Found by** a fresh seed in `.ci/run`, which failed for it.

**Cause.** Not traced. It looks like [N4](N4-chance-in-syncs-moves-the-lead.md), where chance in the measured costs made a peer seem better.

**Still open:** `needless_hand_over_test.go` plays the seed. No fix was tried. The simulator's demand is unchanged, so a fresh seed can meet this again, and fail `.ci/run`.
