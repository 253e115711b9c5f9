# One instance away for two minutes

One instance's trouble is only its own hospitals'. We checked that on real processes, with shims restarted meanwhile.

One hospital had its own instance of one system, and sent 40 orders a second. Two others sent 17 between them, 2,244 in each run, and a quarter of all orders were controlled.
The instance was dead, hung or answered 429 over `rest` for 120 s. Meanwhile a shim, or every fifth time all four, was restarted 14 to 18 times.
Shims were killed in the runs with `settle` and a dead or hung instance, and stopped cleanly in the rest.

**In all 14 runs, no order of the other hospitals failed or got 429.** The table has their longest wait for a last answer, in seconds. The machine's load was 130 to 520 on 32 cores, so those say little, and four runs had some 503s.

| The instance | Dead | Dead, no `settle` | Hung | Hung, no `settle` | Refusing |
| --- | --: | --: | --: | --: | --: |
| cabinet | 5.5 | 11.3 | 7.0 | 7.2 | 8.6 |
| register | | 1.8 | 1.8 | | 6.6 |
| formulary | | 2.3 | 2.5 | | 2.4 |
| billing | 2.9 | | | 28.9 | 22.7 |

The empty cases were not played. With billing hung, 16 of the others' orders were last seen as deferred, after a restart of its shim. Their billing's log had each of them once, within 2 s.
We did not trace the two long waits. The driver's late return to deferred orders is the likely cause.

The runs came before the fixes of [N1420](bugs/N1420-long-replies-get-others-refused.md) and [N1421](bugs/N1421-stranded-orders-take-a-registers-share.md), and were too light to meet either. Both broke this promise in a cell that is nearly full,
and [N1422](bugs/N1422-long-replies-after-an-outage.md) still does.
