# The audit replays, and searches only the reads

A linearizability search over whole orders is exponential in those in flight, about 1,000 at the peak. But every
record names its position, so the audit checks that one claimed order instead: a sort and a replay for each hospital.
`BenchmarkCheck` takes about 5 s for 2 million orders on 32 cores, and under 1 ms for 50. Porcupine is kept for the
reads of one patient or one order, where it needs no positions. A search that runs out of time is `undecided`.

Where the evidence is incomplete, the audit accuses only if no reading of it is innocent:

- An order that was never answered has no position. Its dose counts as earlier or later where its bin's log or real
  time says so, and otherwise as either, so `daily_total` is checked against a range.
- Positions don't compare across cells. A hospital is taken to move only when real time shows that it must have.
- A pharmacist's reply stands in for a missing log line, and is counted. It may not contradict the log on a release.
- Under `total`, a failed order may finish before an earlier one, since that is what `blocked` means.

It can't see whether a failure or a delay was justified, nor what is on a majority's disks. It sees a lost record
only if a client asks again, so a fault test should read its orders back after healing.
