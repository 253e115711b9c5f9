# The core under faults, far zones and wrong clocks

This is an independent model's report, as it stood when the test ended. The [known issues](../docs/known-issues.md) say what is still open.

All of this ran on the unchanged programs of 3db4aa1d, as separate processes with two threads each, on a machine whose load average was 80 to 160.
No dose was released twice, and no acknowledged order was lost. No fix was tried, so each cause comes from reading the code.
P1 to P76 are in [the list of promises](../outsider/promises.md). The later ones that were checked are [named below](#the-later-promises).

## Finds

Each showed in every run, three to five times, and every control passed. The worst are first.

| Find | Promise | It takes | What happens |
| --- | --- | --- | --- |
| [N934](bugs/N934-stale-replica-keeps-a-standby-idle.md) | P36, P22, P11 | a partial partition | The shim at work hears three replicas, of which one is cut off from the leader. It keeps its epoch with two voters, and a healthy standby idles. Every order fails or stays in doubt. |
| [N930](bugs/N930-old-override-answers-for-a-new-order.md) | P68, P85, P86 | plain use, rare | An expired override that lingers after a move answers for a new order under that id. The cancellation gets 409 though no dose left, and the override gets 422. |
| [N931](bugs/N931-redelivery-after-a-cancellation.md) | P82, P68 | lost requests, and a shim paused for 0.8 s | A redelivery leaves after the cancellation's 202, and releases the dose. |
| [N935](bugs/N935-clock-step-revives-an-expired-token.md) | P45 | three clocks step by 30 minutes | An expired token releases a dose after a step back. A good token gets 401 after a step forward. |
| [N932](bugs/N932-unlinked-marker-is-never-made-again.md) | P22, P34 | a cleaned `marker_dir`, a lost zone and one restart | An unlinked marker is never made again, and nothing warns. The cell then answers 503 with three replicas up. |
| [N936](bugs/N936-disk-is-given-up-while-its-lender-restarts.md) | P97 | one block bad on four disks, and the fifth replica restarting | A replica sets its disk aside and does not wait. Nothing was lost. |
| [N923](bugs/N923-export-reports-a-false-gap.md) | P90 | plain use | `export --after` exits 1 and reports missing slots, though only a cancellation expired. |
| [N933](bugs/N933-lost-marker-folder-stops-a-replica.md) | P34 | `marker_dir` removed during a catch-up | The replica exits as it becomes trusted. A restart mends it. |

## The recorded runs

There were 9 runs of 60 to 90 s, on two cells with three or four cabinet instances. They had 86,661 orders and overrides, 276,216 recorded requests and 177,686 outside actions.
An earlier test's recorder and checker were used, with new faults. The checker noticed all 11 errors that were planted in one of these records.

- **Faults:** 43 kills, 37 SIGTERMs, 13 pauses, 36 cuts, 22 empty disks, 33 old disks and 2 restarts without markers. Many hit two nodes or more. Replies were lost in 3 runs.
- **Parts of disks:** 11 times only `log/` or `state/` was lost, 10 times only one of them was old, and 6 times an old copy was laid over the current files.
- **Far zones:** in 5 runs a proxy put the zones 30, 44 and 60 ms apart, so that followers are far enough to commit early.
- **Clocks:** 74 times two wall clocks of a cell, mostly the leader's among them, were off by 2 s to 10 days. 76 times one or two uptimes jumped by 1 s to 14 hours.
  A process got its wrong clock through its own copy of the vDSO. The machine's clock was never changed.
- **Operations:** 596 `move` commands, of which 105 were killed, 25 reassignments and 14 changes of settings.
- **Settings:** `lanes` and `total`, lines and HTTP, with and without `settle` and standbys, empty bins, and a retention of 20 s in 3 runs.

| Promise | Result |
| --- | --- |
| P1, P7 | Held for 177,686 actions. |
| P2, P4, P9, P87 | Held for 80,189 replayed orders and 26,203 rejections. |
| P3, P14 | Held for 307,053 views. |
| P5, P15, P48, P93 | Held for 86,661 orders, under two wrong clocks too. |
| P6 | Held by bin for 59,622 lines. The order of a whole log under `total` was not checked. |
| P10 | Held for 6,472 failed orders. |
| P11, P12 | No order failed but by cancellation in the 5 runs with faults of a minority only. Six met their deadline in one run with outages, and were not matched to a fault. P11 **broke** in N934. |
| P16 | Held for 98,205 unfinished views, 2,343 404s and 11,098 reads of doses. |
| P17, P18, P40 | Held for 659 422s and 268,866 statuses. No resend after expiry was dispensed again. |
| P20, P70 | Held for 5,767 ACKs. The checker flagged one AE for `unserved`. That order was sent anew 1.4 s later, when it had an instance again, so the AE was true. |
| P23, P30, P34 | Held in all 9 runs. P34 **broke** in N932 and N933. |
| P27, P31, P92 | Held under load. Their bounds on time were not checked. |
| P46, P106 | **Broke** twice, as B98. Held for 1,560 placings, and for 3,265 cancellations and overrides in hospitals' trails. |
| P68, P85 | Held for 19,363 200s, 4,153 409s and 226 202s. **Broke** in N930 and N931. |
| P69, P86 | Held for 5,743 overrides and 16,969 refusals. P86 **broke** in N930. |
| P71, P88 | Held for 32,973 JSON pages. **Broke** in one of 659 FHIR walks, as B46. |
| P77, P79 | Held for 47,739 cabinet calls. |
| P90 | Held: each order was exported once, and two followers agreed. See N923. |
| P91 | **Broke** in 515 views. 512 followed a move of their hospital, as in B96. The other 3 were at most 9 s late under wrong clocks, and their cause was not found. |
| P107 | Held for the sum of `ended_total` at 30 replicas. |

These were played, but had no rule of their own: P8, P13, P24, P29, P32, P33, P42, P49, P76, P98 and P108.
P22, P35, P36, P38, P45, P54, P62, P82 and P97 were tried in part, in the finds or below.
**Not checked:** P19, P21, P25, P26, P28, P37, P39, P41, P43, P44, P47, P50 to P53, P55 to P61, P63 to P67, P72 to P75, P78, P80, P81, P83, P84, P89, P94 to P96, P99 to P105, and P109 to P117.

## What had not been tried before

- **A shim's quorum (P54) held.** In 3 trials every shim could reach only two replicas. The order was admitted, nothing reached any system in 4 s, and it was acknowledged once the links were back.
- **Partial partitions found N934.** There were 46 random sets of cut links, each of which left three replicas and one shim of each system in touch. In 45 no order waited over 3.3 s.
- **Links between far zones held.** Seven faults lasted 35 s each: two zones cut from each other, 20 to 25% of packets lost at the leader, a zone or a shim, and large packets dropped. None of 74,577 orders failed, and the longest wait was 4.4 s.
- **The reserve follower held,** as far as can be seen from outside, since nothing shows who is in reserve. At 1,500 orders a second, two followers were paused 9 times, and the leader and a follower were killed 4 times.
  Five times the data folders of such a pair were deleted while they ran. None of 120,810 orders failed, and `audit` passed.
- **Sealed segments held.** One cell took 1,300,750 orders, and two replicas were killed as the first index appeared. All five sealed at the same slots.
  Each replica gave the right answer for 445 reads, 445 resends, and 40 patients' doses and lists. 44 early cancellations still stopped their orders. The reads were right again after a snapshot to an empty disk.
  `audit` had 1,335 complaints, as many as the calls of those 445 orders, which were not in its history.
- **The scrub held.** It was brought on by a jump of 13 hours in a replica's uptime. It found a flipped bit in a sealed index, in sealed records and in sealed entries, and each was mended.
- **A divergence was stopped.** A waiting order's patient was changed in one replica's memory, 4 times. The cabinet got the right bytes once, and that replica stopped within 0.3 s.
  In one trial it first showed the wrong patient to a read. That is the wrong answer before a halt which the guarantees admit.
- **Steps of most clocks held for doses,** and found N935. Two runs had 8,668 orders, a window of 60 s, steps of up to 25 minutes, restarts and moves. No right date was refused, and no order failed.
  No patient's second full dose left less than 59 s after the first. Three clocks that were two hours off, either way, halted the cell until they were mended.

## Earlier leads

- A marker that is unlinked under a running replica: shown, as N932 and N933.
- A lingering expired override: shown, as N930.
- A redelivery after a cancellation: shown, as N931.
- A false gap in an export: shown, as N923.
- `isHopeless` while the only sound copy restarts: shown, as N936.
- An order whose hospital loses its only billing instance: it does happen. `systems --apply` exits 0, the dose leaves, and the bill waits for `billing/-`.
  `status` exits 1 and says so, and the order is billed when the hospital has an instance again. It is not counted as a find.
- A snapshot to a slow disk: not shown to last for ever. With syncs of 1 s an empty replica was a follower after 102 s. With 4 s it took 482 s, and the sender timed out twice. Another such run was still recovering when it was ended at 420 s.
- A move to a cell whose time is behind: one, to a cell 200 s behind, lost no dose.

## Leads, unproven

- N934 may also follow from a trusted replica that is far behind, as during a long snapshot, in place of one that is cut off.
- By the code, a step of most clocks gives every short-lived JWT a final 401 (internal/setup/access/jwt.go). That would stop all of an issuer's senders.
- A snapshot's sender that times out sends another, which closes the first one's connection (internal/node/replicad/snapshot.go). With many files on a slow disk, no snapshot may ever be installed.
- If the lingering override of N930 was rejected, a cancellation is stored on it, and not on the new order.
- A full `/dev/shm` may stop every replica that restarts, since a marker that can't be written is fatal.
- Not tried: reboots with a new boot id under wrong clocks, `confirm-time`, a shim's wrong clock, two or three replicas that diverge, damage in memory to a record that is filed but not yet written, more than eight sealed segments, and a move out of a sealed segment.

## The later promises

| | In short |
| --- | --- |
| P77, P79 | A hospital's calls go only to its own instance, also through a reassignment. |
| P82 | A redelivery is performed once, and none is made after a cancellation. |
| P85 | A cancellation covers its order's overrides, and answers for them all. |
| P86 | An override has the documented id, record and refusals. |
| P87 | A rejection shows the true total, or the dose that interacts. |
| P88 | A list or a search has just the orders that were asked for. |
| P90 | An export gets each finished order exactly once. |
| P91 | An expired record can't be read, and its bytes leave the disk. |
| P92 | A record keeps its `cell` and `position` through a move, and orders go on. |
| P93 | The cell's time is right while at most two clocks are wrong. |
| P97 | A bad block is mended so long as one peer has it sound. |
| P98 | A replica writes again after a failed sync, and a follower acts only on what is committed. |
| P106 | The trail has each cancellation, override and page that was read. |
| P107 | Metrics count each ended order once. |
| P108 | A node stops cleanly on SIGTERM. |
