# R1. After `unfence`, a forgotten order was dispensed again, and forgotten doses did not count

**Showed.** `forgotten-order-is-dispensed-again.py` and `restore-under-load.py`. A resend was released a second time, and a patient got 16 against a limit of 8.

**Cause.** The fence was lifted with no knowledge of what had been released. People were left to stop every sender's resends.

**Fix.** `unfence` now needs the four action logs, and replays them through the rules before the cell serves (`engine/replay.go`, `engine/trace.go`,
`operator/replay.go`). No call is stranded any more, so `stranded.go` and `displaced.go` are gone. These were the choices:

- **An order in flight that has not acted is suspended at the start, and fails only at the end.** It leaves its lanes meanwhile, so nothing piles up behind
  it, and a run that dies has failed nobody. Failing it once the pages had passed its position would have been wrong if the log had it at another.
- **An order takes its logged position, or the next if that is taken.** A call keeps its logged id either way.
- **Lines are grouped by hospital and order id**, and split only where an id was used again after retention. Lines from another cell count too, if the hospital is ours.
- **The logs must have every call that the cell knows to have been performed**, and each call that `Recovery.Follows` says came before another. A false sign
  would keep every ward waiting, so `--despite` passes over one that the operator names.
- **A hospital that moved here is copied again at the start of the replay.** A copy at any other time fences the cell, so it is never served without its lines.
- **A cell that has never had an order counts as fenced.** That is how disks of an earlier format, or a loss of every witness, are recovered.

**Can the resend of an order that was answered `failed` be prevented?** Not without a greater harm, so it is only said. An order can fail before any system has
heard of it, so no log can tell it from one that was first sent during the outage. The cell could fail every unknown order that is dated before the fence. That would
fail all the orders that the wards sent while it was down, and still miss one that was dated ahead. A sender has no reason to resend after 424, which is final.
The same goes for a rejected order, which is checked afresh against charts that are whole again.

**Test.** `operator/replay_test.go` runs the real command against a real engine, and `TestACellThatIsRestoredWholeIsFencedUntilAnOperatorLiftsIt` against real processes.
The simulator now runs the command after each restore, kills it at random, and resends every order. It catches the planted bug "a lifted fence brings no
forgotten order back", which is the old behaviour.

The runbook's steps were followed under load, with senders resending throughout and each log in two files, and so were its steps for disks of 4d6f7d2. No call was made twice, and no limit was passed.

They were followed again after [N51](N51-old-forgotten-order-is-never-billed.md) and [N52](N52-copied-state-is-changed-again.md), with real processes, and `load` sending 100 to 300 orders a second.
The disks were copied under that load. Each log was given in two files.

| Ordering | `settle` | Shims' disks | And | Orders | Replayed |
| --- | --- | --- | --- | --: | --: |
| lanes | yes | kept | `unfence` killed twice, with the leader | 17,312 | 2,066 |
| total | yes | kept | | 3,532 | 775 |
| lanes | no | kept | The two files overlap | 14,154 | 1,850 |
| total | no | kept | Each log is given twice | 4,878 | 1,283 |
| lanes | yes | three lost | | 13,053 | 2,632 |
| lanes | yes | all lost | The steps of [N96](N96-restore-with-no-witness.md) | 15,203 | 2,280 |
| total | no | all lost | The same | 4,253 | 756 |
| lanes | yes | kept | Two cells, a move each way, billing away, and a second restore from the same backup | 8,080 | 752 and 1,804 |
| lanes | yes | kept | Two cells, a move each way, `unfence` killed, and a second restore from a later backup | 36,753 | 1,184 and 815 |
| lanes | no | kept | Two cells, a move each way, and empty disks | 17,018 | 3,027 |

In each, no release, bill or entry was made twice or left out, no limit or interaction was passed, and an order was answered `dispensed` just if its dose had left.
Three things did not go so well:

- With every shim's disk lost, the runbook as it stood released 132 doses twice. That is N96. When its steps were taken only after the cell had served, each of 134 second doses became an incident.
- `audit` can't judge such a run. It objects to the dates of rebuilt orders, and to the second lookup of an order that was forgotten before it called the cabinet. So the logs and the history were compared by a script.
- An earlier try of the eighth, on a machine with far more work than it had cores, left 9,765 orders unfinished when `load` lost patience, and made no call twice. The row is a run at half that rate.

**Cost.** `unfence` needs `--log` for each system, and a restart of each, and the cell stays fenced while the logs are read. On a busy machine 200,000 forgotten orders took 73 s.
An application with no `Recovery.Rebuild` gets an incident for each forgotten call, and can take 16,384 of those. `doubts` has lost `stranded`. There is a route `/v1/replay`.
A rebuilt record has the cabinet's time for `ordered_at` and `admitted_at`, and no `placed_by`. The formats of the log and the state have changed.

**Tests replaced.** The tests of stranded and displaced orders, in `engine`, `once` and `operator`, asserted a mechanism that is gone, and one asserted that a released order ends as
rejected. `fence_test.go`, both `replay_test.go` and `mover/restored_test.go` hold the same cases to the replay. `TestAMoveMendsADestinationThatWasUnfencedWithoutAsking` had a hospital
served with its lost orders missing. The simulator's senders dropped their orders after a restore, which hid this bug. Four planted bugs of the old mechanism have become four of the new.

**Reviewed.** A second model read the code against each trap, and followed the runbook on two cells of real processes, with parked orders and a move each way in the
lost time: from a backup, from empty disks, and from disks of 4d6f7d2. No call was made twice. Tests of other cases found [N25](N25-copied-again-with-no-replay.md),
[N27](N27-slow-clocks-shorten-a-replayed-dose.md), [N28](N28-expired-order-replayed.md), [N29](N29-replay-forgets-resends.md) and [N30](N30-bill-with-no-release-dropped.md). A task that had committed with no
call made comes through whole. The replaced tests and the simulator's checks were compared with the old ones, and are as strict. Two more were found by reading:
[N50](N50-replayed-dose-counts-from-confirm-time.md) and [N51](N51-old-forgotten-order-is-never-billed.md).
The OpenAPI test had marked `/v1/replay` as having succeeded. It now gets a real 204.

The run that left 9,765 orders unfinished was played again with both cells and `load` on one busy core. Three such runs left 92, 7,423 and 10,963, and one on two cores left none. In the last two, most attempts got no answer at all from the
first seconds on, before any restore. `unfence` succeeded each time, no call was made twice, and at the end neither cell had an order in flight or in doubt.
So nothing was stuck. It is a cell that is offered more than it can carry, as in [T1](T1-chaos-at-capacity.md).

**Reviewed.** Another model played some 15 runs of real processes under load, each with two restores of 3, 4 or 5 disks from different moments. They had one or two cells, either ordering, billing away, calls in doubt,
moves and `unfence` killed midway, and changes of build. No call was made twice, and no record or total was wrong. One earlier run was stuck, which is [N131](N131-disks-of-two-histories.md).
A search on real engines, with a restored cell that serves before it is fenced, found [N151](N151-repeated-call-passes-for-a-slow-clock.md) and [N152](N152-second-release-counts-from-the-first.md).
