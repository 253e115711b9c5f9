# The independent check of 3b2a6f30

A model that wrote none of the code made this check on 2027-01-08, after cancellations, the new formats, the lean driver and charters had landed.
It found no lost or doubled dose. **The checker's run is not whole**: time ran out.

## The checker

`outsider/run --seed 179659` had 26 cores for 31 minutes. It judged 142 of its 150 scenarios, with 2,398,151 orders: 141 held, and 1 broke. None was played again after a break.
The host withheld 2.3% of the processors' time on average, and 36% in the worst ten seconds. For most of the last 20 minutes the 26 cores were full, with 50 to 300 threads waiting.

The runner plays its five 10-core scenarios first, and on 26 cores starts nothing beside the first four, which took ten minutes. So a second runner, with the same seed and cores,
played 17 short scenarios meanwhile. The two overlapped for about three minutes after that. The first played all 17 again, and those orders are counted too.

**`retention` broke `finishes`, by the checker's own error.** Six orders never ended. Each had been sent once, had got 307, 503 or an AR, and was never sent again.
None is in the export, or in the formulary's or the cabinet's log. The closing read-back has 25 s in this scenario, and ran out while the cell was answering in 22 to 42 ms at the median.
About 2,000 of its attempts got 307. The ward learns a hospital's cell only from a 200, and an expired order gets 404 or 422, so after the last move most attempts went to the old cell.
Full cores slowed it too. The ward should learn from those answers as well, and a read-back that does not finish should give no verdict. bee21f17 has since changed how the ward finds a cell, which this check did not play.

These 8 were not played, or were cut short:

`lost-probe`, `renamed`, `woken`, `unbilled-full`, `repeats-mllp`, `confirm-time`, `dead-mover`, `doors`.

## Tried by hand

Each case ran on real processes, in one small deployment at a low rate.

| Promise | What was done | Result |
| --- | --- | --- |
| A cancellation holds across a move | 243 cancellations, ahead of their orders or racing them, through five moves. Twice the mover and four replicas were killed, and a disk was wiped. | All 147 that got 200 released nothing. The other 96 ended as 409, with one release each. |
| And across a restore | Five old disks, then `unfence` | A fenced cell gave only 503. A cancellation on the disks held. A forgotten dose got 409. |
| A false void is found out | Calls in doubt were resolved falsely. The true replies came after a leader's crash, while all five replicas were dead, or only by `reconcile`. | Five incidents for five false resolutions, and none for a true one. The cancellations turned from 200 to 409, and stayed so once the incidents were closed. Each dose counted. |
| So is one whose reply may be short | The shim was paused with the reply in its socket, the call was voided, and the shim woke within `timing.call`. In three of five rounds the leader or the whole cell was then killed. | An incident each time. Which form the reply took was not observed. |
| A shim speaks only for itself | Short replies with the true nonce: a void under the cabinet shim's key, and a false reply and an admission under the billing shim's key | None took effect. The void and the admission were logged as refused. |
| A cancellation lasts for the retention | A retention of 20 s, with a leader's crash | It held at 18 s, and had gone at 20.2 s. The old order itself then got 422. |
| `load` and the stand-ins | 150 orders a second, on streams and one by one. The leader, three stand-ins and then all replicas were killed. The cabinet's log was given a torn line. | Every order of the trace has a final line, and none was admitted before its first line. No call was performed twice, and the audit passed. Attempts were not counted on the wire. |
| A cell is founded once | Data folders mounted over, or removed, after `init`. Charters that were read-only at first, followed by `found` or `unfence`. | Each cell served, left no charter, and was fenced after the loss of every disk and marker. |
| The README | `demo`, `init`, `up` and the order, in a fresh clone | As written. `scripts/test` was not run. |

Four lesser things showed:

- Removing `DIR/data` itself after `init` loses the charters, as one volume mounted there would. The new cell starts fenced and `found` refuses, so it needs `unfence` with empty logs.
- A repeated 200 does not renew a cancellation. One made at 0 s and repeated at 16 s let a newly dated order through at 26 s. The guide did not say that the retention runs from the first, until 98721a03.
- `unidose cancel --patience 2s`, for a call in doubt, says "context deadline exceeded". It does not say that the cancellation is stored.
- "Three of the five are enough", in the runbook, is true of charters. Three replicas alone do not found a cell.

## The changed tests

| Test | As strict as before? |
| --- | --- |
| The checker's `fair-failure` | Yes. The reason `cancelled` passes only if a cancellation that was not refused began before the order ended. It still fails in every scenario that sends none. |
| Its `no-guess` | Yes for orders and reads. The new clause passes over an id that had any cancellation before the outage, even a refused one, and over a 409. |
| Its `members` | Yes for the old answers. It asks nothing of a cancellation's 200 or 202, though the OpenAPI document requires six members. |
| The three planted bugs | Yes. Each is the same mistake in the new code, and each was built and caught, at seeds 2, 4 and 9. "A reply is used before it is committed" now touches only short replies. It is caught because it leaves a task unrun, and not by a replica's divergence. |
| `wiretest.Absurd` | Its users assert the same, but it is thinner. By its odds, a seed gives about a third fewer readable commands, and at most one vote to a stream. The engine's fuzzer rightly commits each section with and without a source. |
| The shim's rig | Yes. It only packs the same votes. |
| The thieves of `e2e` | Yes. They tell the same lies, and their three tests pass. None forges a short reply, which only tests of the cores do. |
| The audit's `cancelled_by_nobody` and `unsettled_for_nothing` | Stricter, since both only add findings, and each has a planted case. The first accepts a cancellation that was refused. The second catches only a 202 from before the order was sent. |
| Expiry in the engine's benchmark | Narrower, with reason. The second run must have the first one's hash. For the reused folder only "under twice as many stored" is left, which so short a run is unlikely to break, so a reopened store that never expires would probably pass. |
| Charters, in `internal/setup/layout` | Stricter. It adds a missing folder, and asks that a second start on a lost disk get no charter. No test covers a charter that can't be removed, which held by hand. |

## Since then

The 8 scenarios that were left, and `retention` with the mended ward, were played at 588c2b78 with the same seed. Its product is that of 3b2a6f30. All nine held, with 21,699 orders.
So each of the 150 has held on this product, and `retention` on its second run. The model that wrote the change to charters started those nine, and made the next run.

A cell that 15bb5326 had filled for 10 s was upgraded to that build, and took 3,000 orders a second for 15 s through a leader's SIGKILL. The audit of all 74,908 orders was clean, and none failed.

The two tests that had become thinner were mended. `wiretest.Absurd` packs one to three items in a section or a stream, so a seed has more readable commands than before the entry had sections.
The engine's benchmark test makes a longer run on the kept folder, in which at least half as many records must expire as are added. Nobody else has read these two changes, which only add cases.
