# Checks of the promises

What each independent check, and each long run of our own, found. Every checker was a model.

The last whole check is [that of c5cbdcfc](check-of-c5cbdcfc.md), in which all 164 scenarios held. Those of [eb21a6da](check-of-eb21a6da.md) and [3b2a6f30](check-of-3b2a6f30.md) came before it.

## The independent check of 8b8df6bf

It was made on 2027-01-06 at 8b8df6bf, with the seed 492543, by a model that wrote none of the product. The numbers are those of [the checker's list](../outsider/promises.md).
Each of the 142 scenarios was played once, with 2,328,335 orders in all. **All 142 held, and none was played again.**

**That does not show that every promise is kept.** This check aimed no case at the [known issues](../docs/known-issues.md), which are all still open.
One of them, [N41](bugs/N41-vouched-copy-shares-a-life.md), released a dose twice when an earlier check did aim at it.

| played | held | broken | orders |
| --- | --: | --: | --: |
| The 15 plain scenarios | 15 | 0 | 1,067,950 |
| The other 127 | 127 | 0 | 1,260,385 |

It took 22 minutes on 32 cores, which were 75% busy on average, and at most 81% busy over any one run. The host took 0.4%, and other work had two of the cores.
`peak`, `retention`, `total-backlog` and `slow-snapshot` ran first, beside only each other. The nodes kept their data on the machine's disk, except in `full-disks`.

Sixteen of the scenarios are new, and play faults behind the bugs from N198 on. Two rules are new too, and none was loosened. `short-cut-bare` keeps its cut at the cabinet to 7 s, since one of 14 s is the open [N216](bugs/N216-cut-holds-calls-twice-as-long.md).
The cases that first showed [N255](bugs/N255-fenced-cell-says-that-it-is-full.md) and [N257](bugs/N257-read-behind-a-lifted-fence.md), which are not in `outsider/`, were each played once more, and showed neither bug.

| promise | result | in so many runs |
| --- | --- | --: |
| P1 to P7, P9, P11, P14 to P21, P23, P34, P40, P42, P46, P50, P51 | held | 89 to 142 |
| P8, P10, P12, P22, P24 to P26, P29, P33, P61 | held | 11 to 41 |
| P13, P27, P28, P30 to P32, P35 to P39, P41, P43 to P45, P47 to P49, P53, P56 | held | 1 to 9 |
| P52, P54, P55, P57 to P60, P62 to P67 | not checked, as the checker has no rule for them | |

Of the promises that held here, the check at 281c4a24 broke these with bugs that are still open. The other known issues got no case in either check. Many of them need wrong wall clocks, or machines that are restored with their memory.

| bug | broke |
| --- | --- |
| [N41](bugs/N41-vouched-copy-shares-a-life.md) | P1 to P4, P7, P14, P16 |
| [N16](bugs/N16-refusal-hides-a-record.md) | P14, P20 |
| [A6](bugs/A6-restarted-register-is-never-asked.md) | P11, P24, P26 |
| [N73](bugs/N73-hung-disk-after-a-power-cut.md) | P34, P38 |
| [O12](bugs/O12-total-admits-too-many.md) | P13, P41 |
| [N99](bugs/N99-empty-bins-never-end-a-probation.md) | P13 |
| [N212](bugs/N212-dose-leaves-in-the-slack.md) | P40, by less than the checker's margin of 5 s |

### Earlier checks

After the first, only the case for N41 at 281c4a24 found a dose that was doubled, lost or wrong. At f69304b4, some reads left out doses.

| at | seed | played | found |
| --- | --- | --- | --- |
| 4d6f7d2 | three | 61 scenarios | [28 broken promises](storm.md). |
| d00bb19 | 683889 | 61 | `peak` missed its rate while other scenarios filled its cores. The machine froze in two runs of `plain-upgrades`, and the load's history [drifted](bugs/N66-history-drifts.md). |
| 89678f9 | 140225 | 106, with 2,002,664 orders | [N93](bugs/N93-healthy-system-blamed-after-a-stall.md), with other seeds [N98](bugs/N98-status-asks-a-leader-that-is-behind.md), and two errors of the checker, [N69](bugs/N69-checker-resends-another-date.md) and [N78](bugs/N78-plant-that-changed-nothing.md). In a fresh clone, the README's demo and the tutorial did what they say. |
| 917abaa | | 69 | [N127](bugs/N127-snapshot-after-snapshot.md) and [N128](bugs/N128-checker-drops-a-contested-order.md). Some runs before that were [starved](bugs/N117-check-on-starved-cores.md). |
| 275780e | 717491 | 30, with 505,047 orders in 38 runs | N127 again. The host took up to 60% of the cores. Twelve runs broke only rules of time, and four gave no verdict (N143). |
| a27ebfd | 253428 | 9, and then it was stopped | Starved too. `clerk`, `hung`, `bad-table`, `torn-upgrade` and `slow-disks` broke only rules of time, and `retention` gave no verdict. At fb4d109, with that seed and less running beside them, all six held, with 98,098 orders. |
| fb4d109 | 370427 | All 126, with 2,505,893 orders in 142 runs | 132 held, 10 were broken, and two more gave no verdict. [N177](bugs/N177-probe-is-always-late.md) in the cell and [N187](bugs/N187-paused-stand-in-drops-a-call.md) in a stand-in, both fixed since, and N174 in the checker. Five runs broke only rules of time while the host took 21 to 38%, and held when played once more ([N143](bugs/N143-check-on-stolen-cores.md)). |
| 7bf3d284 | 660622, 667879 | All but the plain ones, with 1,790,637 orders in 172 runs | 166 held and 6 were broken: `slow-snapshot` by [N198](bugs/N198-second-snapshot-from-a-new-leader.md), since fixed, and `lost` by [N174](bugs/N174-relay-counts-a-voided-call.md) in the checker as it was first saved. `peak` and `retention` each broke rules of time twice on full cores, and held when played once more ([N196](bugs/N196-check-on-full-cores.md)). |
| 281c4a24 | 209692 | All but `peak` and `retention`, with 1,986,372 orders in 124 runs, and short cases beside them | 117 held and 7 were broken: `slow-snapshot` by N198 and [N239](bugs/N239-old-ticks-pass-for-a-running-cell.md), both fixed since, and six by rules of time on a machine that was overloaded, and once frozen. Those six held when played once more ([N242](bugs/N242-check-on-a-frozen-machine.md)). **A case that was aimed at the known bug [N41](bugs/N41-vouched-copy-shares-a-life.md) released a dose twice.** Other cases showed five more known bugs. Three were new: [N205](bugs/N205-reboot-hides-a-rolled-back-disk.md) and [N213](bugs/N213-pending-with-a-reason.md), since fixed, and [N212](bugs/N212-dose-leaves-in-the-slack.md), which is open. |
| f69304b4 | 605165 | A part, with 447,957 orders in 55 runs, on full cores. Some of its scenarios were not in `outsider/` | 50 held and 5 were broken. Three restores met [N255](bugs/N255-fenced-cell-says-that-it-is-full.md), a fenced cell that answered 429, and one of them also **[N257](bugs/N257-read-behind-a-lifted-fence.md), a read that left out doses**. Both have been fixed since. One run of `slow-snapshot` had no lasting leader for 21 s, and the cause is not established ([N267](bugs/N267-no-lasting-leader-on-full-cores.md)). The fifth was the checker's own wrong scenario, which took a register for deferred. |

The plain scenarios were played eight times on 2027-01-04, and found no dose that was doubled, lost or wrong. At 116b660, on an overloaded machine, `aged` acknowledged no new
order for 10.1 s. That stall has not been reproduced, and the [journal](bugs.md#a-busy-system-took-the-blame-for-a-slow-cell) has what is known.
The runs of the next two sections are from that day, and have not been repeated since the fixes. The table of the first is of 5a81e92.

### On real machines

Three cells shared five 4-core machines that were about 2 ms apart, for 7 minutes. Each had one more machine for its shims, stand-ins and clients.
The power was cut 13 times: twice on one machine, twice on two, and nine times on all five. A cut drops every write that was not synced, and
the markers were removed after it. After three of the cuts, up to two disks of each cell were wiped. During the last two, each disk was limited to
600 operations a second, and every packet from a replica's machine was held for 10 to 20 ms.

| cell | orders a second | attempts | orders | outside actions |
| --- | --: | --: | --: | --: |
| A replica on each machine, with `outsider/drive`'s traffic beside the load | 1,500 | 2,155,630 | 665,917 | 1,899,847 |
| A replica on each machine, with a retention of 100 s, so that segments expired, and resends of orders of any age | 2,000 | 2,433,756 | 858,663 | 2,451,049 |
| A zone on each of three machines, so that followers had near neighbours and counted their syncs, with `outsider/drive`'s traffic too | 500 | 808,921 | 243,068 | 691,865 |

Each cell recovered with no operator. No order failed, no incident was raised, no replica set its disk aside, and neither `outsider/check`
nor `unidose audit` found a violation. Partitions and wrong clocks were last tried on real machines at 116b660.

### Chaos at capacity

**`unidose-lab chaos --rate 5000 --count 200` failed in all three runs at 0948809, because the load left orders unfinished.** Its audit found all
five promises kept, and no order failed. Each run took about 4 minutes, on an 8-core machine that held the cell, its shims, the stand-ins and the load.
That rate is about such a machine's capacity: over 10 s with no faults, the added wait at p99 was 70, 191 and 82 ms against a limit of 100, and at 7,500 orders a second all three missed it.

| seed | orders | acknowledged a second during the faults | orders left unfinished |
| --- | --: | --: | --: |
| 9167249 | 1,281,088 | 2,350 | 468,487 |
| 7179241 | 1,275,490 | 2,920 | 311,339 |
| 4658067 | 1,233,034 | 2,650 | 364,316 |

With a fault every second, the cell served about half of what was offered, so the backlog grew to the 250,000 requests that the load can hold.
In a sample of every tenth order, about three quarters of the unfinished ones were never sent, for that reason. The rest had no final answer when the load's
3 minutes of patience ran out. Many of those had not been resent for minutes, probably because the client rations resends and they were waiting their turn.

Once the faults ended, the cells worked off the backlog at 6,500 to 9,400 orders a second. When they were started again from their disks, they had nothing in flight or in doubt,
and all 4,469 sampled orders that the client had last seen pending or in doubt had ended. The failure came before the step that reads acknowledged orders back,
so that step did not run. The cell's capacity leaves the test as it stands out of reach. `--overload` demands what can be had of the same run, and
[the journal](bugs/T1-chaos-at-capacity.md) has its figures and the later runs. At 9946813 it passed on all three seeds: every admitted order ended,
no doubt outlasted a healing by more than 2.6 s, and between faults 5,279 to 7,370 orders were acknowledged a second. It fails on a machine whose host withholds much of its processor time.

### What the check can and can't show

**The checker can fail.** It caught every violation planted in the clean record of `minority`. A build that did not sync its segments
lost all five disks at its first power cut. In an earlier check, when the shims' disks were wiped
along with the replicas', so that no witness was left, it reported that the cell was not fenced and that doses left twice. When the
driver only pretended to revoke a token, it reported that too. Earlier checks caught a build that resends after a shim's crash, a build
that reads from its local state, and [real bugs](bugs.md).

[The checker's README](../outsider/README.md#what-a-record-here-cannot-show) says what the runs on one machine can't show. The runs on real machines did not cover torn blocks, power loss
of the shims or stand-ins, or a missing sync of a folder, since on those machines any sync saves every new file and name.

The real machines ran under `lanes`, with both abilities and with no `flood`. Doses stopped counting only in the cell with short retention,
whose window was 60 s. Nothing outside a replica shows when it has counted syncs, so the layout is the only evidence that it did.
`admitted_at` is held to within 5 s of the clients' clock. A read that is stale by a millisecond or so escapes the checker, or by
50 ms on real machines.

### Our own runs

- **`chaos --rate 3000 --count 100`** kept all five promises at f7e84dd, over 388,210 orders, with seed 4278163609. Seventeen of its faults were slow disks, links or processors.
- **`chaos --floods 30s`** passed three times running on 8 cores at fc7ab43. On 4 cores, one run of two had an election. [The journal](bugs/T2-flood-moves-the-lead.md) has the runs.
- **30,000 fresh seeds** of the simulator were played twice on 2027-01-06. At 468b3896 two failed, by [N265](bugs/N265-first-heartbeat-answers-no-stamp.md) in the cell and [N266](bugs/N266-checker-and-a-parked-proof.md) in a check.
  At 8b8df6bf one failed, by [N268](bugs/N268-checker-overlooks-a-slewed-stop.md) in a check. All three pass now.
- **The simulator** passed 40,000 seeds at 07397f8, and caught its 28 planted bugs. One earlier seed failed on a
  [wrong demand](bugs.md), which was replaced and reviewed.
- **`chaos --rate 3000 --count 200`** kept all five promises at 07397f8, over 739,680 orders, and over 721,832 with
  `--abilities neither --standby`.
- **The soak**, 16.2 million orders in 90 minutes, passed at 307e209: see the [benchmarks](benchmarks-of-january-6.md).
