# Instances of a system, and the engine's calls rebuilt

## The problem

A chain has a cabinet controller for each hospital, and a cell had one for all. Behind a gateway, one hospital's outage took another's p90 from 0.4 s to 24 s.
To list 6,100 systems would not have done. The engine looked at every system before each task that it ran, and at every task whenever an epoch changed.
Each checkpoint held every epoch, and each heartbeat repeated it.

## What was chosen

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| An instance's number | 49 bits of its name's hash. A collision is refused at load. | Its place in the file changes with an edit. A number that the cell gives out differs between cells and after a restore. The hash costs six more bytes for each stream and run. |
| A call's id | As it was. The record names the instance. | To add the instance would change what outside systems and old logs hold. |
| Who serves whom | A directory in the log, replaced whole by an act | Differences would be smaller, but a restored cell would need all that it had missed. |
| Commands for many epochs | Many plain commands in one report | A packed form. Each command now costs only its own instance's calls, and 6,100 reopened in under two seconds. |
| `Forwarded` | A short reply stands for it | With thousands of quiet instances it would be one more command for each call. |
| Heartbeats | Only changes, with serial numbers. A gap asks for all. | Taking turns would need over a minute to mend a loss. A checksum needs a copy of each replica's view at the shim. |
| Idle instances | They sleep in the table, and each gets the chance once a second | To write them at `Save` would change the digest between two entries. To sleep at once would be a write for each order. |
| Which waiting task runs next | A change *stirs* its instance, and only stirred ones are looked at | A list of all that have waiters is long just when a shim is lost. |
| Finding a reply's call | A ring with no pointers, by the vote's number, with the id's hash in it | The chained index needed a link in each call, and built the id again for each reply. A queue from the oldest call would grow with one lost reply, so the ring moves such a call aside. |

The options on the right were judged by reasoning, and not built. `Verify` checks that a sleeping instance equals its copy in the table, and that no task waits for an unstirred instance that has room.

`engine/outbound` owns the epoch, its votes and the ring. `engine/breaker` owns probation. Both know tasks by number, and are tested with no engine.
What needs a look at a task's other calls, such as whether a probe is stuck, stays in the engine.

## Reassigning a busy hospital

A hospital with a call out is not reassigned, and one with 300 orders a second always has one. So a declined act begins a *switchover*: for a second, that hospital's tasks begin nothing
with that system, and the command tries again. In 300 simulated runs, 80 of 263 reassignments needed one.

To let old calls finish at the old instance while new ones go to the new one was rejected. A bin's lane would span two connections, and its calls could pass each other.

A restored cell has calls in doubt and an old directory, so by the same rule it could never catch up. A fenced cell therefore takes any directory. It never asks the new instance to settle the old one's call,
since the answer would be a false void.

## What it gains

**The rebuild by itself,** with one instance of each system: `unidose-lab engine steady --stored 500000 --in-flight 20000`, on the commit before and on that one. Both made the same calls in the same order for 921,695 orders.

| For each order | Before | After |
| --- | --: | --: |
| Allocations | 13.2 | 10.3 |
| Bytes allocated | 3,144 | 2,948 |
| µs on the loop, in three runs on a busy machine | 30.9, 28.6, 21.3 | 21.1, 25.7, 29.1 |

Those times overlap, so they show no gain. The 2.9 allocations were the calls' ids. Binding, voting and checking a reply now allocate only the votes' shared buffer, 236 bytes a call in `BenchmarkACall`. The ring and the id that is built once were not measured apart.

**Thousands of instances,** on a real cell on a shared machine with a load of about 100. It is CPU time, from one run of each, at 3,000 orders/s over 6,100 hospitals.

| | 1 cabinet | 6,100 cabinets |
| --- | --: | --: |
| Replicas, µs an order | 897 | 1,002 |
| Shims, µs an order | 235 | 274 |
| Idle replicas, ms a second | 372 | 362 |
| Idle shims, ms a second | 152 | 156 |

**Outages,** in one run of each at 3,000 orders/s. Two of 140 cabinets were given bad addresses for seven seconds, of which one refused and one hung. The other hospitals' p99 wait was 535 ms, against 542 when calm.
The one shim of 6,100 cabinets was killed and started two seconds later. The longest added wait was 3.7 s. No order failed in either.

## What failed, and what is left

- To ignore a withdrawn shim's commands seemed harmless, and left an instance closed for ever: [N490](bugs/N490-withdrawn-shim-waits-for-its-epoch.md).
- The simulator's instances share one model and log, so its audit holds across a reassignment. It therefore has no instances under total ordering. It reassigns only in runs with one cell and no restore. The engine's own tests cover those cases.
- A replica that can't hear a shim lists all of its epochs in each heartbeat to its peers. That is 49 kB for 6,100.
- If one tick lets tasks go on at thousands of instances, choosing the next takes time for each of those.
- Deferred calls drain at about 2,000 a second, which is slow for a cell that takes 60,000 orders a second. An instance's window is a quarter of `max_in_flight`, so 32,768 calls by default, where that rate needs about 8,400.
