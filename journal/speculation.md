# Speculation: built, measured, removed

**Problem.** Across zones an order makes 27 one-way hops, and an idle cell there adds 30 ms. No tuning removes hops.

**What was built** (commit `9b09149`, with `UNIDOSE_SPECULATE=1`). A replica runs an entry as soon as it has it, and
votes once it has synced it, naming its term. Three matching votes of one term are Raft's own proof of a commit, so
the shim forwards two hops sooner, three times an order. Answers, reads and checkpoints wait for the commit, and a
replica whose guess is truncated rewinds to its last checkpoint.

Added p50 / p99 in ms, alternating runs of one build, all audited:

| | off | on |
| --- | --- | --- |
| one machine, 3,000/s, 15 s | 15.7 / 27.9, 15.8 / 24.0, 16.6 / 28.9 | 13.7 / 21.6, 14.1 / 22.9, 14.5 / 25.3 |
| three zones, 3,000/s, 10 s | 37 / 198, 37 / 55, 43 / 151, 38 / 62 | 34 / 376, 31 / 50, 33 / 53, 33 / 55 |
| three zones, 300/s, one run, p50 | 29.9 | 25.7 |

**Why it lost.** It saves 2 to 5 ms of a wait of 320, and reaches no target that we miss without it. Against that:

- It is 340 lines in the part where a mistake dispenses a dose.
- The shim becomes a second place where an entry can commit, and the poll of a returning replica never asks it. That
  hole was real: a scripted scenario forwarded a call for an order that was never admitted. Closing it took a third
  round of polling, which no model covers.
- The simulator caught three planted bugs (a vote before its sync, an answer before its commit, no rewind). But
  counting votes of different terms together survived 10,000 seeds, and only a hand-written scenario caught it.
- Speculation must never release a call. Without it, that needs no proof.

If a few milliseconds ever matter more than they do to a nurse, start from that commit, and model the third round.
