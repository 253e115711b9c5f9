# A14. With the least retention, the deadline came early

**Showed.** `deadline-comes-early.py`: orders failed for their deadline up to 42 ms before it.

**Cause.** The half second that allows for the lag of the cell's time was left out if retention had no room for it.

**Fix.** The deadline always gets it, and a retention that has no room grows by as much. So no configuration that was valid is refused.

**Test.** `TestNoOrderFailsBeforeItsDeadlineWithTheLeastRetention`. The reproduction holds.

**Cost.** With the least retention, records are kept for half a second longer.

**Tests replaced.** None. The simulator's runs with a short memory configure a deadline that is half a second shorter, so that the cell has the same settings as before.

**Reviewed.** A second model checked that the runs with a short memory give the cell the same deadline and retention as before. So only the scenario covers the longer retention.

**Ported.** Since [N208](N208-waits-chain-through-a-bin.md)'s fix the cell answers 429 to the orders that the reproduction queued for one bin, so none reaches its deadline, and it gives no verdict.
In a copy, each order has a bin of its own, the formulary's shim is killed, and a failure counts whatever its reason. In two runs each, 22 and 20 of 50 orders failed early at 4d6f7d2, and none at 8b8df6bf.
