# N2813. Two replicas number their calls otherwise after a restart

**Fixed.** The hunt for a planted bug met seed 5257, which failed without that bug too: "cabinet-shim1 outvoted a1". No call went out wrongly, since it needs three votes. But two of five replicas had diverged, and would have stopped.

**Shows.** A vendor's API is on probation, and has turned away a hospital's calls, so that hospital rests. A late reply ends the probation. Two replicas then sent a waiting order's call at once, and three at the next tick.

**Cause.** What runs must follow from the saved state alone, so each change that frees a task must wake it. Ending a probation forgot who was resting, but woke the paused calls only if a place had been on offer.
One engine had the order listed as waiting for room, from before the rest began, and that list was stirred. One that had restarted since had it listed as paused.

**How it was found.** The trace showed nothing. We had each engine encode its state after every entry, and compared the first two that differed. That took three minutes, and is the way to trace any such seed.

**Rule.** Between ticks only `Breaker.Recover` ends a rest or an offer, and it says so. A second refusal can no longer shorten a rest, which was the same fault by reading.
`TestAReplyEndsItsTenantsRestAtOnce` fails without it.

**The planted bug,** "a void ignores redeliveries", had gone 5,256 seeds uncaught. It now has a scenario, `TestAVoidFromBeforeARedeliveryBillsNobodyTwice`.
That test's first draft failed one seed of eight with no bug planted. It voided a call while a redelivery that its list had counted was still on its way, which is a false word of the operator's. It now lets that one end first.
