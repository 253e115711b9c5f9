# A test of the core, at f80b17f8

Real cells ran under load and faults, and their records were held against the promises. Four bugs were found. Three are in the handling of replaced controllers, and two of those release a dose twice.
No run lost an acknowledged order or doubled a call through a fault of replicas, disks, links or clocks.

## Finds

Each repeated on the unchanged programs, and each control passed.

1. **A stale copy passes the quiz of a quiet cell (P1).** A quiz is the last call that a controller answered to the asking cell, and not its last call. With two cells, or after a move, a copy that lacked the last 40 answered calls was believed, and a dose left twice with no incident. A blank spare is believed too if that cell has had no answer yet and the shim dies with the controller.
2. **The old controller, brought back, voids the spare's dose (P1, P10, P68).** A spare fails its quiz, then releases its first dose, and the reply is lost. The old controller returns and passes the quiz for that call. The dose leaves twice, or its cancellation gets 200.
3. **A quiz becomes an incident (P29, P30).** After a controller and its spare have each had a turn, `reconcile` from the joined logs raises two false `voided_but_performed` incidents, in either order of joining. The guard against that works only at library 0.
4. **One order is judged by two windows (P4).** If the clocks' margin grows between an order's two reads of the chart, its total counts an old dose while a later one no longer interacts. No limit is passed. This one first showed under random load.

## What was run

There were 30 runs of 40 to 100 seconds, on one or two cells with three or four instances of the cabinet. They had 255,139 orders and 492,162 recorded requests.
Clients sent colliding orders, resends, cancellations, overrides, reads and lists through JSON, resends and cancellations through HL7, and searches through FHIR. Two archives followed each cell's export.

| Fault or command | Count |
| --- | --- |
| Kills, clean stops, pauses | 171, 193, 110 |
| Nodes cut off; links that were one-way, lossy or reset | 195; 91 |
| Old disks, empty disks, reboots | 74, 58, 4 |
| Power cuts that lost unsynced writes, of one to five replicas | 35 |
| Slow disks, failed syncs, damaged files | 6, 12, 48 |
| Changes of one process's wall clock, by up to 50 minutes | 613 |
| A blank spare in a controller's place, and back | 55 |
| `move` commands that ended well (many had nothing to move), and that were killed | 745, 159 |
| `reconcile --void-absent` under load | 221 |
| Backups taken and verified, and killed | 15, 10 |

6 runs had total ordering, 6 had no `settle`, and five of those were not `ordered` either. 7 had zones 4 to 60 ms apart, where followers learn of commits early.
16 used outside systems written from the contract alone, which could double, delay, drop or garble their replies. 3 mixed this build with 3db4aa1d, and two of those were upgraded under load.
Three had 500 more orders a second. Two of those had near peers, which should put a follower in reserve, but that was not observed directly.

Each record went through an earlier tester's checker and through further rules written for this test. The first caught 11 of 11 planted violations. Four of the new rules were tried with planted ones, and caught them.

These were played apart:

- **Divergence and the shim's quorum.** A waiting order's patient was changed in the memory of one, two or three replicas, with up to two others down. No call left until three agreed, the call then named the true patient, and the changed replicas stopped.
- **Sealed segments.** 9,000 orders with replies of 60 KB sealed a segment of 512 MiB, at the same record on all five disks. Its items, its index and the open segment were damaged on all five. Then an empty disk joined four damaged ones, and then files were cut short or deleted on three. All was mended, no disk was set aside, and every record that was read again was as before.
- **The scrub.** With a replica's monotonic clock moved on by 12 hours, its scrub found damage to unread records, and another's to entries. Both were mended. On the sealed segment the scrub was not given time to finish.
- **The fence.** Five old disks, and five blank ones, were fenced. With the true disks back, the cell served the same record.

## What the checkers flagged that was no bug

- `admitted_at` followed the clocks in the two runs in which all five stepped, as documented.
- One cell was down for 54 s. Two disks were rolled back while a third replica needed a snapshot on a disk whose syncs took 0.9 s. The snapshot took 47 s. That outlasted the run's retention of 20 s, so the archive missed about ten records, and those orders could not be judged.
- Orders at healthy instances were briefly in doubt in one run. The first such view came while links from the shims to two replicas were broken. None of those hospitals' orders failed.
- A mixed cell hid older dispenses from FHIR's search and kept expired records readable after a move. These match B45 and B96 of the old build.
- The Go client twice reported an unknown fate for an override whose resend was refused.

## Each promise

| | Promises |
| --- | --- |
| Checked, and broken as above | P1, P4, P10, P29, P30, P68 |
| Checked, and held | P2, P3, P5, P6, P7, P8, P9, P12, P14, P15, P16, P23, P34, P54, P69, P71, P87, P90, P97 |
| Checked in part, and that part held | See the next table. |
| Not checked | P19, P21, P26, P28, P39, P42, P43, P45, P47, P49, P52, P53, P55, P58, P60, P61, P62, P63, P64, P65, P66, P67, P73, P75, P80, P81, P82, P83, P84, P94, P96, P99, P100, P101, P102, P103, P104, P105, P109, P110, P111, P113, P115, P116, P117 |

| Promise | The part that was checked |
| --- | --- |
| P11, P13 | Each failure was near some fault. Brief outages of systems with `settle` failed no order. |
| P17, P44, P56, P89 | 422 only with cause, and a few limits, taken ids and bad parameters, through JSON. |
| P18 | Statuses and `Retry-After`, and not bodies. |
| P20, P70 | HL7's AA and AE for single orders and cancellations. |
| P22, P38 | Replicas became ready again, and all orders ended. No span of service was measured. |
| P24, P25, P114 | No call came twice on the wire, no `settle` went to a system without it, and no spoiled reply was recorded. |
| P27 | Each bill was made once, for the right amount, through outages and moves. |
| P31, P32, P92 | All other rules held across moves, and redirects were followed. |
| P33, P51, P95 | The fence as above, with `status` and `/readyz`. No survivable fault fenced a cell. |
| P35, P59 | Damage and divergence, and not full disks or changed rules. |
| P36, P37, P74, P108 | Standbys, clean stops and two upgrades broke no other rule and failed no order in the upgrades. Doubts were not counted. |
| P40, P91 | Deadlines, short windows and reads around expiry, and not the bytes on disk. |
| P41 | No replica passed 1 GiB at these loads. |
| P46, P106, P107 | Placings, overrides and cancellations in the trail, and the count of ended orders. |
| P48, P93 | Two wrong clocks, and steps of all five by under an hour. |
| P50, P57 | The nodes' logs, and the order's id in each call's. |
| P72 | Backups verified after others were killed. None was restored. |
| P76, P98 | Far zones, the leader's zone lost for seconds, failed syncs and power cuts. |
| P77, P78, P79 | Each dose went to its hospital's instance, through reassignments. One instance's outage failed no other's order. |
| P85, P86, P88 | All but what follows a restore. For P88 see the first lead. |
| P112 | The Go client's results against the records, in one run. |

## Leads that there was no time for

- While 3db4aa1d and this build served side by side, 34 FHIR searches got 400 for their own next link. It seems that one build refuses the other's cursor. It was seen in one run.
- A snapshot takes about 50 syncs in a row, and its installation held the replica's loop for 10 s on a slow disk.
- A replica that is sent a snapshot from a damaged disk logs `pebble: database does not exist` with a stack trace, which hides the cause.
- A late reply to an old doubt becomes the last answered call, so a quiz can move back in time and let a stale copy pass.
- A swap of controllers behind a gateway that keeps a `lines` connection open is admitted in the journal, but not in the guarantees or the known issues.
- The scrub's first wait is up to 12 hours and begins again at each start, so a replica that restarts often may never scrub.
