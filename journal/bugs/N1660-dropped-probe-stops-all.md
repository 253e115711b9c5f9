# N1660. Two dropped calls stopped every hospital's controlled doses

**Found by** an independent model's check of clients' records under faults.

**Showed.** A shared register with `settle` dropped one hospital's calls, and truly voided them when asked. That hospital ordered two controlled doses in a quiet moment. All 15 of another hospital's then failed as `register_unavailable`, and the stop lasted about 170 s.

**Cause.** The first call began a probation, and the second order was its probe. A probe made way after an error ([B60](B60-one-facilitys-refusals-stop-all.md), [N1106](N1106-one-facilitys-errors-stop-all.md)), but after voids only once it had had 16.

**A fix that was undone.** In 4e870d92 a second void counted as a refusal of the probe's hospital. The probe then [yielded](../a-probes-own-trouble.md), if the register had failed no other hospital. In the same run all 15 were dispensed within 1 s.

An independent model's test of that fix had the register drop every call, while a second hospital ordered from an empty bin. The probe yielded to that order, which ended as `out_of_stock`. That freed the turn for the first hospital's next dose, and so on.
Eight controlled doses left with no entry in 50 s, where one had before. That breaks P28, and is worse than a stop in which no dose leaves.

Two mendings were proposed and not tried: give the turn back to the probe that yielded, or yield for voids once in a probation. Each needs more saved state.

**Tests.** `testdata/known-bugs/run N1660` shows the bug. `TestAProbeThatTheRegisterKeepsDroppingLetsNoOtherDoseOut` holds the bound.

## Other options

| Option | Why not |
| --- | --- |
| Treat a void just like a refusal | A probe's hospital is marked as refused when its call goes into doubt, which is before the void. So every probe would yield, and a register that drops everything would get a dose from each hospital. |
| Yield only to the hospital that was served last | The cell is quiet when this happens, so that one may order nothing. If the register drops one drug, it may be the probe's own. |
| Pass the turn after two voids, at the doubling waits | A register that drops everything would get doses at 6, 18, 42 and 90 s, where it gets none for 170 s. |

B60's argument holds here too: only a dose can tell a hospital that is dropped from one that is not.

**Closed** in format 13 by [each hospital's own credit](../credit.md). `TestOthersAreServedWhileARegisterWithSettleDropsOneHospitalsCalls` took the place of the reproduction.
