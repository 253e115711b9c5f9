# The independent check of f0afd54a

A model that wrote none of the product made this check on 2027-01-10, once before the last fixes and once on f0afd54a. **It found no wrong answer, and no lost, doubled or forbidden dose.**
It was a light check, of at most about 500 requests a second, beside CI. It played 7 of `outsider/run`'s scenarios, which test 43 of the 122 [listed promises](../outsider/promises.md). One guard case does not hold, and two broke once.

## Orders, on f0afd54a

`outsider/run --seed 906199` held in all 7 runs, with 45 faults, 48,159 orders and 113,441 attempts.

| Scenario | Faults | Promises, beside the first five, limits, resends, reads and each door's answers |
| --- | --- | --- |
| `ward-crashes` | Kills, pauses, wiped and old disks, all five down | Durability, recovery, cancellations, overrides, lists |
| `ward-lost` | Lost calls and replies | No guessing, and no ability that was not claimed |
| `ward-moves` | Killed movers, during other faults | Moves, and each order exported once |
| `cuts` | Partitions | A minority's loss fails no order |
| `standby` | Killed, paused and cut shims | A standby takes over |
| `heal-attrition` | A lost zone, and then more machines | Spares, and one vote for each name |
| `backup` | Every disk lost, and a restore | The fence, and no dose twice after `unfence` |

## Prescriptions, patients, movements and events, on f0afd54a

[`outsider/stays`](../outsider/README.md#a-wards-stays) was written for this check, from the contract and the manual. It played `faults` (seed 682343), `restore` (873546), `moves` (33611) and `zone` (80505).
Those had 879 stays, 3,711 orders, 1,110 movements and 17,192 attempts, through JSON, HL7 and FHIR. No case below was broken. By hand, one violation of each of the 14 rules was planted in a clean record, and each was caught.

| Promise | How it was checked | Cases |
| --- | --- | --- |
| Each call at most once | Lines for each order in the three action logs | 4,228 |
| Answers are true, and every request ends | Each door's answer against the final record and the logs | 12,028 |
| No dose past `max_doses` | The cabinet's releases against the terms, and against `doses` | 435 |
| No dose too soon | Each pair of releases, by `admitted_at` | 261 |
| No dose after the 200 of a hold or a stop | The cabinet's time against the client's | 213 |
| No dose after a discharge, of a linked id too | The same | 147 |
| A stop is final, and a restore holds the rest | The final status | 393 |
| Linked ids share limits and interactions | No second release after the link's 200 | 191 |
| No rejection or failure without cause | Each reason against its stay | 2,348 |
| A movement charges, credits and enters once | Billing's and the register's logs | 1,020 |
| Returns and waste come off, and no more than is left | `/doses` against the logs | 992 |
| The ledger has each once | Its lines against the cabinet's log and the movements | 5,869 |
| No event is skipped or renamed, and 410 comes only at a restore | A reader that changes replica, against the records and a new reader | 4,581 |
| Events keep their order | Their order against the clients' times | 3,337 |

## Before the last fixes

On 0ec55c78 and d6ac93c0, the four `stays` scenarios and five of the seven above showed no wrong answer.

- **The new rule for failures was wrong at first.** It objected to two orders that failed as `cabinet_unavailable`. The relay had lost their cabinet calls, which the contract gives as a cause. The rule now allows that only if the cabinet's log voids a call of that order. The same records were judged again.
- Of 313 fresh seeds with prescriptions, one failed: [N2890](bugs/N2890-early-revision-waits-for-three-clocks.md), a fault of the simulator.

## The guards of earlier bugs

These are the 128 scripts of the bugs that gave wrong answers, broke promises or stopped a cell. They are kept outside this repository. Of them 118 were played, most on 0ec55c78, and 29 on f0afd54a.
115 held. So did the 107 controls that were played, all on f0afd54a.

| Case | Result |
| --- | --- |
| B131 | **Does not hold.** It wants CE in an outage, or a manual that names HL7's 2.9.3.2. The door sends AR, [by choice](bugs/B131-commit-codes-are-swapped.md), and the manual does not name that section. |
| B81 | **Broke once:** 60 idle clients redialled 6,051 times. On f0afd54a they did not redial. |
| B83 | **Broke once:** 1 of 1,000 orders of a sound instance got 429. On f0afd54a none did. |

Both broke at a load average of over 150 on 32 cores, and held at about 70. Starvation is likely, and not proven. The second runs undo neither result.

Some cases were ported in a copy, with their verdicts unchanged. Mappings got `unshared = true`, B10 got `fhir_order_id`, and B82 reads its example from the guide of ecc3a521.

## Changed tests, read a second time

- **fe868e5d is as strict as before.** Its test of a name that is heard gains a case, and its planted bug is the same one.
- **`isRevisedSinceRestore` (N2812) was weaker.** Any new sender let a prescription be active after a restore, even one whose change was refused or dated before it. It now takes a change that is dated after the restore, of a docket that knows of one.
  It still counts a new hold, and terms that conflict. Another model read this change, and that of N2890.

## Not checked

- The other scenarios of `outsider/run`, and `outsider/controllers`. So not the peak load, total ordering, clocks, damaged or full disks, upgrades, instances, tokens, `balance` or `retire`, but for what the guards touch.
- Ten heavy guards: B69, B72, the three of B73, the two of B74, B75, B119 and B122. Nor the controls of 11 slow ones.
- Unlinks, changes of terms, overrides of `too_soon`, the ledger's `skip`, a movement's incidents and `forward`. A link or a movement in a restore's lost time is held to few rules.
- `unfence --without`, `[doors.tls]`, Kubernetes, chained services, and the sweep of 30,000 seeds.
