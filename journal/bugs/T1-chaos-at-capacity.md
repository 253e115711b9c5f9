# T1. `chaos` at capacity leaves orders unfinished

**Showed.** `taskset -c 0-7 unidose-lab chaos --rate 5000 --count 200 --seed 9167249` left 397,144 orders unfinished at 4d6f7d2. Its audit was clean, and no order failed.

**Cause.** The faults nearly stop the cell in a quarter of all seconds, so at capacity the backlog can only grow, until the load sends no more. The client had a part: an admitted order's resend stood in one line with its hospital's new orders.

**Fix.** Only in part. Admitted orders now have a line of their own, and [O8](O8-hot-bin-in-client.md) is mended.

**Test.** `TestABacklogIsResentAsFastAsItGetsThroughAndHoldsUpNoOtherTenant` holds the new line. `chaos-at-capacity.py`, among the known bugs, runs the command unchanged.

**Cost.** None.

**Still open:** the first seed still fails, unchanged, at 451a28c. The cell acknowledged about 2,400 orders a second during the faults, of 5,000 offered,
and 462,056 were left unfinished, of which the load never sent at least 422,429. The audit was clean, and no order failed. The other two seeds were not run again. No test has yet been written that demands only what such a cell can give.
