# The position waits for the formulary

## The problem

An order used to get its position, and its place in its bin's lane, at admission. One whose formulary reply came in 20 ms
then waited for the slowest reply of every earlier order at that bin. With 400 of 3,000 orders/s on one bin, the 99th
percentile of the added wait was 156 ms, where a calm cell has 10. A model of the serial rules alone gave 141, so the
rules were the cause and not the code.

## What we chose

A task takes its position at the first step that needs one (`internal/core/engine/position.go`). Only lookups come before
that: calls in no lane, to a system that no task changes. Room in the lanes is reserved at admission, so a full bin still gets 429.

A second counter, the admission number, keys the tasks in memory and stands in the ids of those lookups. Witnesses report only
positions. That is enough, because admissions lead positions by exactly the tasks that have none yet, and a lifted
fence skips `max_in_flight` more than it used to.

We drove the real engine in virtual time, with steps of 1 ms, calls of 20 to 200 ms and 60,000 orders at the rates above.
The machine was too busy for the `hot-bin` row to mean anything, so that is still to be measured.

| Position given | Added wait p99, ms | p99.9, ms | Maximum, ms | `BenchmarkAnOrder`, three runs, µs | Allocations for each order |
| --- | --- | --- | --- | --- | --- |
| at admission | 142 | 165 | 178 | 45, 36, 36 | 23 |
| when first needed | 0 | 0 | 0 | 44, 39, 36 | 23 |

The model gives 141 and 166, and then 0 and 0. The benchmark ran on the same busy machine, so only the comparison counts.
A reply now finds its task by name and not by number, since the number in its id may be of either kind.

## What it costs

- Orders that are in flight together take effect in the order of the formulary's replies. That includes the orders of one HL7 message,
  which used to keep the order in which they were written. The contract promised only real time, which still holds.
- A read of a patient's doses no longer waits for an order that is still at the formulary. That order comes after the read.
- A move that is undone raises the hospital's count of moves while orders are in flight. We missed that, and the simulator
  found it. Those orders now take their positions first.

## And for the patient

At 130,000 orders a second the hottest bin gets 560. About 13 of those a second find a dose of their patient's still at the cabinet, and each held the whole bin for the rest of that call.
Those behind it then met more of their patients' doses, so the waits chained. There are three kinds of wait, and only this one is not the contract's:

| An order waits | Needed? |
| --- | --- |
| For its patient's order of the same drug, or of one that interacts | Yes. Its `daily_total`, or its rejection, depends on that reply. |
| At its bin, behind such an order | **No.** It could as well come first. |
| At the register, for an earlier order of its bin whose cabinet reply is slower | Yes. The register's log is in position order, and the earlier entry needs that reply's `remaining`. |

An order that is not controlled leaves the register's lane before it has a position, so its claim there holds up nobody.

So a task that would wait at its first read now *stands aside*, with no position (`internal/core/engine/aside.go`).

| Option | Verdict |
| --- | --- |
| Keep its turn for the stored value, and take only the position later | No. A later task that doesn't read its tag can pass it and add an entry, which it has already read past. |
| Read with no position, and forget the reads if a later one must wait | No. It is exact, but each step after such a read would need an undoing. And a restarted replica reads again, so any change in any of the lanes would have to wake it. |
| **At the first read, look for the tags that it reads and those that it claims** | Chosen. A task that never reads what it claims may wait for nothing, and so may an order that its prescription rejects. |
| Stand aside for as long as it takes | No. Two streams of tasks that don't conflict with each other could starve one that conflicts with both. |
| Stand aside only behind a task that is not waiting itself | No. In a hot bin every task inherits the round of the one ahead. |
| **For four ticks,** or a twentieth of a short deadline | Chosen. To admission it is a slower lookup. Behind a doubt, all is as before once those have passed. |

These are the waits in lanes alone, from `unidose-lab engine national --hospitals 6100 --in-flight 42000` with a probe, over 1.55 million orders in simulated time. Each step took 8 ms.

| Position given | % that wait at all | % over 20 ms | % over 50 ms | p99.9, ms | Longest, ms |
| --- | --: | --: | --: | --: | --: |
| after the formulary | 1.09 | 0.91 | 0.66 | 372 | 800 |
| after the patient too | 0.60 | 0.46 | 0.29 | 102 | 230 |

Before, more than 1% waited, so no path could have kept them out of the p99. Now the path needs its p99.5.
**A wrong guess** was that admission needed no change. It took a task with no position for one that might read any tag, and refused one patient's 199th order of 26 drugs. One that stands aside now counts by its tag.

## After a restore

An order takes the position that its cabinet call's id has in the action log. See [R1](bugs/R1-replay.md) and [R3](bugs/R3-released-order-rejected.md).

## Where an order waited

A task notes the first thing that held up each call, and its use of the stored state (`internal/core/engine/wait.go`). Noting every
cause would be more complete. But a restored replica runs each task once more than its peers, and would note more than they do.
That is a planted bug, and the simulator catches it as a divergence. A task that never waits allocates and stores nothing.
