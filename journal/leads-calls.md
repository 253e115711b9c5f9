# Leads about outside calls

## One instance away for two minutes

We played this twice on real processes, once with `settle` and once without, on a machine with a load of about 250. Eight hospitals were in trouble at once: for each of the four systems, one had an instance that was dead or hung,
and one a vendor that answered only 429. They sent 16 controlled orders a second. A shim was restarted cleanly every 10 s, each system's in turn.

None of a ninth hospital's 480 controlled orders failed or got 429. The median wait was 0.5 s, and the longest 4.4 s. 13 were answered 202 early, which fits bills that were deferred while billing's shim restarted. We did not follow those to their end.
That load is too light to fill a cell.

## Weighed again, and left open

| Bug | Why |
| --- | --- |
| [N99](bugs/N99-empty-bins-never-end-a-probation.md) | Its argument stands: every way to go faster releases doses that have no entry. Nothing new was built. |
| [C2](bugs/C2-one-drug-halts-the-cell.md) | Several probes at once would shorten the wait, but a billing that performs nothing must be probed seldom. The second queue was not built. |
| [N216](bugs/N216-cut-holds-calls-twice-as-long.md) | Only the system's own machine can send its reply again. Nothing new was built. |
| [N217](bugs/N217-doubts-settled-one-at-a-time.md) | A lost batch is now repeated. The bound on a register's lane under `lanes` was not built. |
| [N800](bugs/N800-lost-replies-cost-a-whole-call.md) | To judge the next connection after `timing.silence` too should give about 2.2 s, by reading, which still misses the target. It was not built. |
