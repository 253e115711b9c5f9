# Limits that follow the load

## The problem

A replica's limits were sized for 3,000 orders/s. At 60,000 the log grows by 19 MB a second, and 20,000 orders are in flight. To multiply each constant by 20 would have made a quiet cell as large as a busy one.

| Limit | At 60,000/s it meant | Now |
| --- | --- | --- |
| 24 MiB of log, always kept | A replica that is away for 1.3 s needs a snapshot. | Up to 512 MiB, which is 27 s. Beyond 24 MiB, only what a peer lacks that was heard within 30 s. |
| 192 MiB during a snapshot | A snapshot must end in 10 s. | Eight times the setting, as before. That is now 4 GiB, or 3.7 minutes. |
| 256 MiB of log in all | No room beside a long kept log. | 256 MiB beyond what the last checkpoint left, of which at most 192 may be the engine's backlog. |
| 128 MiB of unwritten checkpoints | The engine stops for the disk after a second or two. | The same, but always room for five. |
| An entry of 256 KiB in a beat | A burst drains at one entry a beat. | The rest of a full entry follows at once. |
| A soft limit of 640 MiB on Go's memory | The collector never rests. | 2.5 times the live heap, if that is more. It is set after each collection. |

The figures at 60,000/s are arithmetic from 311 bytes of log an order. No cell has yet carried that rate.

**Not chosen: keeping 30 s of log at all times.** It is simpler, and takes 570 MB on every replica of a busy cell whose peers are all well. **Nor keeping up to the setting for any absent peer.**
A cell at 3,000/s with one replica down would reach 512 MiB in six minutes, and stay there.

## The collector

With 50,000 orders in flight, `unidose-lab engine steady` spent 850 µs an order on collections. With the rising limit, all work off the engine's thread took 41 µs, at a peak of 1,469 MiB. That is one run, with
`--stored 1240000 --orders 100000` on a busy machine. `GOGC=400` had taken 3,561 MiB, with more stored.

The least room for garbage was the whole live heap. A long kept log would then have cost twice its size, so the least is now a quarter, or 64 MiB.

## Checkpoints

All five replicas encode their tasks in flight at the same entry, once a second, so the whole cell waits. That took 25 to 34 ms with 16,000 in flight. An order passes through the engine four times, so about a tenth of orders meet such a wait.

| Option | Verdict |
| --- | --- |
| A checkpoint every 5 s under load | Not built. By arithmetic, over 2% of orders would still meet one, so the p99 hardly moves. A restart would replay five times as much. |
| Replicas save at different entries, so that three always vote | Not built. Digests can only be compared at the same entry. A snapshot would then be of a checkpoint that no peer had checked. |
| **Encode on up to six processors** | Chosen. `BenchmarkASaveOf16000Tasks`, whose tasks are new and small, went from 9.6 to 10.4 ms to 3.0 to 3.4. |

The engine starts no goroutine. Its shell gives it a function that runs the parts, and the bytes are the same without one.

## What is left

- The log's files are 4 MiB, and each new one costs a rename and a sync of the folder on the log's own thread. That is five a second at 60,000/s. Its share of the p99 was not measured.
- A shim's report is never split by a replica. One of 4 MiB now holds up only the engine, and no heartbeat.
- The kept log is in memory, though the disk has it too.
