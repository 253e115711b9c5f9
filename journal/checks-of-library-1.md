# Checks of the fixes that brought library 1

The independent tests have their own pages. These are the checks that the authors ran.

## What the fixes cost

3db4aa1d and 50643f53 took turns on an idle machine with 32 cores (AMD EPYC). Each run was `unidose-lab bench ROW --rate 3000 --skew 1 --cabinets 4`, with a fresh seed. Every audit was clean, and no order failed.

| Row | Figure | 3db4aa1d | With the fixes |
| --- | --- | --- | --- |
| `capacity --duration 15s` | p50, ms | 14.1, 13.7, 12.3 | 14.7, 14.0, 13.3 |
| | p99, ms | 18.3, 17.8, 16.3 | 19.4, 18.0, 17.2 |
| | p99 of three more runs, ms | 23.2, 18.6, 16.3 | 20.0, **54.5**, 17.9 |
| | the nodes' µs for an order | 1,437, 1,375, 1,253 | 1,450, 1,406, 1,291 |
| `kill-zone --duration 57s` | p99.9, ms | 61.7, 46.0, 45.2 | 40.8, 55.9, 48.1 |
| | max, ms | 192, 207, 195 | 204, 207, 190 |

The calm runs took 1 to 7% more processor time in each of six pairs, which is less than the spread between rounds. We don't know why one run had a p99 of 54 ms.
A read now waits for its entry in the trail, and no row times reads. Nothing was measured above 3,000 orders a second.

## Library 0 decides as before

We built the simulator with `NewestLibrary` at 0, and held it against 3db4aa1d's engine with `sim --oracle`. The two never disagreed in 600 seeds.
Five of those seeds failed the simulator's own checks, which now draw spares and lost instances. Three made a call twice, and two broke a rule of probation. We played those two at library 1, where they pass, and traced none.

## The simulator

A first run of CI's seeds failed 8 of about 5,000. Seven were [N841](bugs/N841-whose-void-is-held-against-a-person.md), and one was [N937](bugs/N937-new-system-gets-no-epoch.md). A planted bug's seed then showed [N938](bugs/N938-election-waits-for-disks-that-are-quick.md).
After those, 3,000 fresh seeds passed. No sweep of 30,000 has been made.

## The outside checker

We played 35 of its scenarios at e6296ee2, with seed 70109 and 310,262 orders: those of fences, restores, spares, upgrades, moves, doors and wards. 24 held.
Ten broke `refusals`, by our own mistake. A review had asked that the allowance for [B27](bugs/B27-restore-forgets-a-cancellation.md) demand that refusal's reason, and we had given it the JSON door's words and not FHIR's. With both, the same ten records hold.
`retention` broke `serial`, as in [N750](bugs/N750-audit-objects-to-the-margin.md).

## Checks that are weaker than they were

Independent models read the tests that changed. These of their findings are not mended.

- The simulator's and the operator's tests call every log the system's own file. So none shows that whole copies pass `unfence`, which hid [N883](bugs/N883-idle-cabinets-whole-log-is-refused.md).
- The simulator's count of probes excuses refused ones, and nothing there holds that a call changes its instance only after voids.
- Its early demand for an incident trusts the engine's own mark of an unproven void.
- The outside checker drops every attempt of an order that a restore refused, and no longer holds FHIR's search to a prefix of the chart.
- Few tests run the engine at library 0, which every rolled cell runs until `upgrade`.

## Three of the simulator's checks, made strict again

- A probe that has had an error is no longer simply excused. In every run their number must fit the doubling turns: two for each, and one more. The planted bug "every refused probe yields" shows it.
- A call may change its instance only if no earlier attempt was performed at another, by the systems' own logs. The planted bug that was removed had become the intended behaviour, so a new one moves a call that is out.
- A cell's mark of an unproven void excuses it only if the system truly had another controller or address, or was asked with no quiz. A planted bug marks every void.

The simulator also calls the connector's own guard on redeliveries, where it had a copy. It still gives that the true time, since its shims have no wall clock.
