# A test of the last fixes

An independent model tried them for twenty minutes on real processes, at 8071865d, on two cores. The runs were few and small.

## Finds

Each repeated, and passed with its trigger left out. The first three also showed at 00c6b9da.

1. **A hung register gets dose after dose (P28).** With a `timing.call` of 0.25 s and no `settle`, controlled doses left 0.1, 1.2 and 20.8 s into one pause. By default that is one every three minutes, with no end. It is meant, and is new, but P28 allows one probe.
2. **An order erases another's early cancellation (P70).** DC `205|310` and DC `|205` both get AA. If `205|310` then comes before `100|205`, the second's dose leaves. So N1010 is half fixed. 6b4191c7 has it too.
3. **A cancellation stops at a dead first order (P70).** `P5|F5` is held, and placed anew as `|F5`. DC `P5|F5` gets AA, and the dose leaves. If the first had failed in an outage, a DC gets AA though the second's dose has left. 6b4191c7 has the first form too.
4. **A paused shim redelivers after a cancellation's 202 (P68).** It takes a 502, a 401, a slow token and a pause of 0.85 s. The cell counts its wait from the vote, and the shim from the forward. 6b4191c7 has it too.

## What held

- **Dates after a restore.** An order that was cancelled in the lost time was refused, with a present MSH-7 and with one an hour old. A new order with an MSH-7 four minutes fast was served.
- **Wordings.** An id kept nine through a backup and a restore, and refused the tenth.
- **A replay's logs.** Early copies were refused and whole ones taken. The record of 85 orders over both lives was clean.
- **Fast logs.** `reconcile` matched 1,560 lines that were 240 s or 3,000 s fast, with no incident. No record had expired, so the fix's own case was not reached.
- **Silent hosts.** With three of a cell's hosts silent, `restore` asked for `--cell`. With hosts that refused, or the other cell named, it went on to look for its backup.
- **Reads.** With 80 waiting exports, or 40 other readers, the same token's status and orders were read with no 429. Status also answered with no majority.
- **Chains.** Nine bursts of 80 to 600 orders, two in an outage of the formulary of 13 s, failed none. At most a tenth fewer were admitted than by 6b4191c7.
- **Lost questions.** A cabinet answered nothing for 8, 13 and 14 s on an open connection, with 120 orders for one bin each time. All were dispensed once and in order.

## The changed tests

- **The flood test** is as strict for a real cell, whose settings have always had half a second more than the deadline. But it passes with the fix of admission taken out, so it does not guard that fix.
- **The engine's tests of deadlines** are as strict, or stricter.
- **The simulator's check of probation** is looser: a probe with any error, or a very old one, may pass its turn. It does now bound how many do.
- **The audit** is looser by the 45 s that are promised. Its planted second dose is fair.
- **The tests of a sender's clock** went with their mechanism, and N884 and N885 are expected failures. That of a date with no seconds is stricter.
- **The count of a dissent** is stricter.

Only the flood test was run. The others were read.

## Leads

- Not played: a fenced neighbour's witnesses, another region's logs, rotated logs, and wordings through a move.
- `restore` does not count a host whose name can't be resolved as silent, and does not heed silence where there is one cell.
- An alias has no assigner, so another sender's cancellation for the same patient may stop an order by its second number.
- Once a cancellation by a second number has met a held or failed order, it won't stop the one that replaces it, if that is still on its way.
- With a `timing.call` over 9 s, the wait for a queued redelivery outlasts a cancellation's 3 s, which should then get 503 at first.
