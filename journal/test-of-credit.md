# A test of credit

An independent model's test of [each hospital's own credit](credit.md), at 46a70fa6. It found no bug. Each figure is of one run, on a machine that was over ten times overloaded.

## On real processes

The register was a mock written from the contract, or the stand-in where the row says so. Doses were counted by hospital in the cabinet's log. Times are from the start of the hang.

| Run | Result |
| --- | --- |
| No `settle`, a hang of 27 s, 12 hospitals, four with empty bins too. Two shims and the leader are killed. | Exactly 3 each, at 5.3, 11.7 and 24.6 s. Nothing was doubled. The last 12 orders got 429, and 9 were left in doubt. |
| The same with `settle` | None after it was found away. All 132 orders were dispensed within 4 s of its return. |
| `store`, a hang of 13 s | None after it was found away, and no order failed. |
| No `settle`, a hang of 13 s | Exactly 2 each, and no order failed. The 3 whose calls it lost were left in doubt. |
| An upgrade from ecc3a521 with a probe out | The probe counted as its hospital's first debt. The others had one at once, and one 6 s later. No order failed. |
| A move in the hang | It was declined for a call in doubt, and gave no credit. |
| No `settle`, two hospitals, a restart after 63 s | Doses at 5, 12, 25 and 50 s. A debtor's order still waited 26 s after the restart. A third hospital's was dispensed at once. |
| `store`, and a register that voids three hospitals' calls and drops three others' | All 72 orders of the other six were dispensed. |
| 140 hospitals, and the stand-in hung for 45 s | With its abilities, 27 doses and no doubt. Without, 450 doses, at most 4 for a hospital, and 37 doubts. The next order did not wait. |
| The old reproductions of N980 and N1660 to N1663 | All pass. N980's now releases nothing, since its register has `settle`. Without `settle`: 3 controlled doses left in 40 s while the register was away, against its bound of 4. |

Two costs follow from the rule's words. Orders can fail after a register without `settle` is back, while every hospital that orders waits for a distant doubling.
And since any new entry ends the limit, a register that refuses only some hospitals holds back few of their doses: 52 of their 72 orders ended in doubt.

Not tried: a dead cabinet beyond N1661's reproduction.

## The tick at which all come due

With 6,100 hospitals and 67,100 orders it took 0.25 s of processor, or 40 µs for each dose that it released. With 2,440 hospitals it was 37 µs.
Two thirds of that is running the orders that go, and about a quarter is the queue of held ones. So it is not much more than the job needs.

## The replaced tests

These were read. Only the engine's tests and N1545's were run.

| Test | Verdict |
| --- | --- |
| The engine's `credit_test.go` | Exact to the tick, and so stricter. |
| `checkProbation` | The exact bound, with none of the old allowances. |
| `TestWithASystemHungEachHospitalReleasesOnlyItsCredit` | Sound, as far as the second dose. It counts from the records, where the old one read the cabinet's log, and its audit ties the two. Later doublings are left to the engine and the simulator. |
| The outsider's `held-back` | As strict as before. Both miss a debt that is made in an outage's first 4 s, and so may allow one more. |
| The planted bugs | Those of yields went with their code. The dropped one, of a probe that waits, was planted by hand as a debt that is forgiven until its call is out. The engine's tests caught it. |
| N1545's reproduction, with 25 lost calls | Right: the bug is open, and the change only keeps it showing. With 12 it now fails again too, but leaves 2 orders where 25 leave all. |
