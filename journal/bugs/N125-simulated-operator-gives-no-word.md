# N125. The simulator's operator did not answer `unfence` when it asked how far back the logs go

**Showed.** Fresh seeds, among them 27291406824853 and 229762325070143, failed with "the replay was refused".

**Cause.** Since [N51](N51-old-forgotten-order-is-never-billed.md) and N109, the command refuses when an order that is older than retention may owe a call. The simulator's
retention is seconds, so that is common there, and its operator took every refusal for a failure.

**Fix.** On one of those two refusals, and only once, the operator does what the runbook says of logs that are known to be whole. It gives `--whole-since`, and names the
systems in `--despite`. So the simulator now plays N51's replay too, and its audit would see a second bill.

**Test.** Those seeds, which now pass.

**Cost.** None.

**Tests replaced.** Any other refusal still fails the run, and so does a second one.

**Reviewed.** A second model checked the change by reading. A system's name in `--despite` passes over two signs: a log that begins late, and a torn line, which the simulator never writes.
Any other sign that came with the first refusal comes again with the second, and fails the run. The audit is unchanged.
