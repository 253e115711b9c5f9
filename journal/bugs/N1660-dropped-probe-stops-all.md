# N1660. Two dropped calls stopped every hospital's controlled doses

**Found by** an independent model's check of clients' records under faults.

**Showed.** A shared register with `settle` dropped one hospital's calls, and truly voided them when asked. That hospital ordered two controlled doses in a quiet moment. All 15 of another hospital's then failed as `register_unavailable`, and the stop lasted about 170 s.

**Cause.** The first call began a probation, and the second order was its probe. A probe made way after an error ([B60](B60-one-facilitys-refusals-stop-all.md), [N1106](N1106-one-facilitys-errors-stop-all.md)), but after voids only once it had had 16.

**Fix, in part.** From library 2 a second void counts as a refusal of the probe's hospital, as does that of a call ahead in its lane. The probe then [yields](../a-probes-own-trouble.md), if the register has failed no other hospital.
The first void shows nothing, since any outage ends with one. In the same run all 15 are dispensed within 1 s.

**Cost.** A register that drops every call, and yet answers `settle`, gets one more dose in a probation. Other hospitals still wait for the two voids, which take up to twice `timing.call`.

**Test.** `TestAProbeThatTheRegisterKeepsDroppingYieldsToOneDoseOfAnotherHospital`, which also holds that bound.

## Still open

A second hospital whose calls are dropped may take the turn, or may have been refused in the last ten minutes and not served since. The probe then keeps its turn for 16 voids, as before.

| Option | Why not |
| --- | --- |
| Treat a void just like a refusal | A probe's hospital is marked as refused when its call goes into doubt, which is before the void. So every probe would yield, and a register that drops everything would get a dose from each hospital. |
| Yield only to the hospital that was served last | The cell is quiet when this happens, so that one may order nothing. If the register drops one drug, it may be the probe's own. |
| Pass the turn after two voids, at the doubling waits | A register that drops everything would get doses at 6, 18, 42 and 90 s, where it gets none for 170 s. |

B60's argument holds here too: only a dose can tell a hospital that is dropped from one that is not.
