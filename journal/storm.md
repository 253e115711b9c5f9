# The storm

The scenarios of [`outsider/`](../outsider/README.md) at first only killed, paused and wiped nodes, and found nothing at 4d6f7d2. The storm adds
faults of the network, the disks, the outside systems and the people, and holds each record against [a saved list of promises](../outsider/promises.md).
An id such as D2 names a bug, which has a file in [`bugs/`](bugs) or is a known issue.

## The result at 4d6f7d2

183 runs, three of each scenario, had 1.84 million orders and 7.6 million attempts. 85 runs were broken, and a known bug explains each violation.
The 15 plain scenarios had no violation, with one seed, and their 41 planted ones were caught.
The first two seeds were played while the storm itself was still being mended, and six runs that an earlier form of it had spoilt were played again.
*Held* speaks only of these runs: the reproductions break several promises that hold here.

| promise | result | held in: runs; orders |
| --- | --- | --- |
| P1 | held | 171; 1.79 M |
| P2 | held | 171; 1.79 M |
| P3 | **broken** by D2 | 176; 1.83 M |
| P4 | held | 164; 1.78 M |
| P5 | **broken** by D2 | 181; 1.84 M |
| P6 | held | 171; 1.79 M |
| P7 | held | 164; 1.78 M |
| P8 | held | 21; 167 k |
| P9 | held | 171; 1.79 M |
| P10 | held | 73; 614 k |
| P11 | **broken** by C1, C6, C10, C11, O1, O3, R9, X1 | 157; 1.68 M |
| P12 | held | 18; 419 k |
| P13 | **broken** by C10 | 6; 47 k |
| P14 | **broken** by D2, F1 | 178; 1.80 M |
| P15 | **broken** by D2 | 181; 1.84 M |
| P16 | **broken** by D2, X2 | 180; 1.83 M |
| P17 | held | 176; 1.83 M |
| P18 | held. Statuses, headers and required members | 183; 1.84 M |
| P19 | **broken** by D2, F8, F9 | 178; 1.83 M |
| P20 | **broken** by D2 | 181; 1.84 M |
| P21 | **broken** by D2 | 181; 1.84 M |
| P22 | **broken** by C11, D2, O7, R6 | 36; 581 k |
| P23 | **broken** by C1, D2, R6 | 174; 1.82 M |
| P24 | **broken** by C3, C6, C14 | 14; 196 k |
| P25 | held | 42; 327 k |
| P26 | **broken** by C3, C6, C14 | 17; 212 k |
| P27 | held | 9; 87 k |
| P28 | held | 3; 29 k |
| P29 | held | 18; 225 k |
| P30 | **broken** by C1, C2, C4, C7 | 6; 33 k |
| P31 | **broken** by R7, X2 | 12; 124 k |
| P32 | **broken** by R8 | 3; 12 k |
| P33 | **broken** by D2 | 3; 17 k |
| P34 | **broken** by D2, R6 | 101; 1.33 M |
| P35 | **broken** by D1. No replica is made to diverge | 6; 140 k |
| P36 | held | 3; 32 k |
| P37 | held. Only builds of the same rules | 3; 33 k |
| P38 | **broken** by O4, O5, O7 | 3; 34 k |
| P39 | held. Only the rate is checked | 3; 201 k |
| P40 | **broken** by C13, D2, F1, O1, R9, X1 | 165; 1.76 M |
| P41 | **broken** by O1, O3, S6 or S7 | 4; 34 k |
| P42 | **broken** by C1, D2, R6. Only `unidose load` | 176; 1.83 M |
| P43 | held. Only some 30 messages, with no vocabulary | 3; 10 k |
| P44 | **broken** by F5 | 0 |
| P45 | held. No JWTs | 6; 26 k |
| P46 | **broken** by S12, X3 | 170; 1.76 M |
| P47 | held. Only revoked keys, strangers and rotation | 3; 17 k |
| P48 | not checked. One machine has one clock |  |
| P49 | held | 3; 17 k |
| P50 | held. Only the nodes' logs are searched | 183; 1.84 M |
| P51 | **broken** by O9 | 180; 1.84 M |
| P52 | not checked. The rules know only the pharmacy |  |
| P53 | **broken** by R11 | 0 |

## The judge can fail

Nine bugs were planted in the product, one at a time, and each was caught in one run.

| planted | scenario | promises reported broken |
| --- | --- | --- |
| A shim forwards every 500th call twice. | `unbilled-full` | P1, P30 |
| A call is resent when its shim crashes. | `mayhem-mllp` | P1, P2, P4, P9, P30 |
| The leader applies and answers entries before they are committed. | `majorities` | P8 |
| A read is answered from local state. | `cuts` | P5, P16 |
| A patient's orders overlap. | `unbilled-full` | P4, P9 |
| A bin's calls overlap at a system that is not `ordered`. | `lost` | P4, P6, P25 |
| A moved hospital's doses are left behind. | `moves` | P4, P9, P16, P31 |
| An extra dose does not count. | `repeats` | P30 |
| Probation holds no dose back. | `hung` | P28 |

It can also pass. With rough trial fixes of the bugs named above, 23 of the broken scenarios were seen to hold. That was not shown for `restarts`, `retention`, `renamed`, `hostile`,
`majorities`, `moves` or `neighbours`. In `burst-formulary` a plain window of calls (O1) was not enough: orders that had waited out their deadline still failed as `formulary_unavailable`, where P11 asks for `deadline`.

A second model checked the later changes to the checker. A killed node's reads may be lost up to its death, and not only up to the note before its signal. The reason `fenced`, and
what a restore forgets, are allowed only in a scenario that restores the cell.

## Aiming the rot

One run of the old `rot` made 13 strikes. Four of its five on the log hit a blank spare file, four hit the label, and one hit a file of records. So the log's checksums were hardly tried.
`rot` now aims at the frames of the log's newest file, at its last frame, and at the files of records and entries. The old draw stays as `rot-anywhere`, since a lost spare file is a case too.
To aim, the checker must know a frame's header. If it finds no frame it gives no verdict, so a new format can't make it miss in silence.

In the first run, all 12 strikes on the archive had their disks set aside. So did 2 of the 10 on the log. The others took away the log's end, which a replica counts as a rollback. Every promise held over 41,242 orders.

## The ward's other doors, and its lists

The `ward` scenarios were written by a model that wrote neither cancellations nor lists. An ACK is put as the status that JSON would give, so the same four rules hold all three doors.
Each record on a page is judged as a read. A walk must also have every order that a client had heard of before it began. Three runs held over 17,110 orders, and eight more planted violations are caught.

HL7's `AR pending` was never met: the door waits longer than the ward's clients do. It was seen only by hand. FHIR's pages are not walked under faults.
