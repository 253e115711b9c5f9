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

## After a restore

An order takes the position that its cabinet call's id has in the action log. See [R1](bugs/R1-replay.md) and [R3](bugs/R3-released-order-rejected.md).

## Where an order waited

A task notes the first thing that held up each call, and its use of the stored state (`internal/core/engine/wait.go`). Noting every
cause would be more complete. But a restored replica runs each task once more than its peers, and would note more than they do.
That is a planted bug, and the simulator catches it as a divergence. A task that never waits allocates and stores nothing.
