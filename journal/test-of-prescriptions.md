# A test of prescriptions and events

An independent model listed the promises from the contract and the manual, before it read the code. Its own scripts then drove real processes,
and held what clients sent and got, and what the cabinet logged, against each promise.

No dose left too soon, past `max_doses` or after a stop's 200, and no event was skipped.

| Promise | What was played | Result |
| --- | --- | --- |
| Terms, statuses and ids have their limits, and a refusal changes nothing | About 70 inputs, on both sides of each limit | [N2462](bugs/N2462-far-years-compare-alike.md) |
| The same messages in any order give one state. `held` wins a tie, `stopped` is final, and rivals get 422 | All 120 orders of three sets of five messages, with resends and other zones | Kept |
| The three checks come in order, by `admitted_at` | 110 orders across a `start`, an `end` and a gap of 1 s. 150 at once at `max_doses`, and at `every_s` | Kept |
| Step 3 looks back less `early_s`, and step 2 does not | A window of 8 s | Kept |
| An override faces the other checks. One of `interaction` lasts, for that prescription alone | Chains of three, a hold between, an expiry, a restart and a restore | Kept |
| A stop gets 202 while a call is out, and after its 200 no dose leaves | Each system hung in turn, a doubt with no `settle`, a wrong resolution, and a full cell | Kept |
| All that holds under faults | Runs of 40 to 45 s, one with `--ordering total`: three nurses and five changes for each prescription, while leaders, shims, cabinets and `forward` were killed, and a hospital moved | Kept |
| It moves with its hospital | 6,000 prescriptions, three moves, and 892 stops meanwhile | Kept |
| It outlives its doses' records | A retention of 6 s | Kept |
| After a restore all are held, old resends change nothing, and counts come back | Eleven prescriptions, each with another loss, and then a move | Kept |
| Reads are never stale | A replica that woke alone, and two emptied disks | Kept |
| Roles and the trail are those of orders | Each role at each route | [N2461](bugs/N2461-trail-lacks-what-named-a-prescription.md) |
| `audit` rules on a run | `load --prescribed` | [N2460](bugs/N2460-history-lacks-its-changes.md) |
| Each order has one event, under one id, at any replica | Prompt and slow readers in the runs with faults, incidents, `Prefer: wait`, and a conversion with orders in flight | Kept |
| Events are oldest first | The same runs | Not after a move or a restore: [N2463](bugs/N2463-events-out-of-order-after-a-move.md), open |
| A cursor that can't go on gets 410 | A restore, a move after it, and expiry | Kept |
| `forward` sends each at least once | `mllp`, `mllps` and `https`, tokens, an unknown authority, refusals, silence, its own kill, a restore, and a dead cell | Kept |

Not played: a cabinet behind a vendor's API, wrong clocks, partitions, and over a few hundred requests a second.

## A read during a stop

A `GET` of a prescription whose stop was unsettled waited 10 s and gave 202, so that no 200 could show `stopped` before a dose left.
But an order's `GET` gives 200 in any state, and the contract has only "shows it, or gives 404". A ward's screen also hung for as long as the cabinet did.

It now gives 200 at once, with `unsettled`. The price is that a reader must look at that member. The audit holds such a read to all that it held the 202 to.
It still takes any 200 of a `PUT`, and any read without `unsettled`, for the promise that no dose leaves.

## Where the contract can be read otherwise

Each of these was left, as the safer reading.

- A stopped prescription is kept until a retention after its `end`, and not after its stop.
- An override of `interaction` lasts only once it has released its dose.
- A cursor that is older than the retention gets 410, even if its hospital has had no event since.
