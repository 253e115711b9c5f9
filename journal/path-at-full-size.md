# The path at full size

**Problem.** Outside the engines and stores, an order costs the nodes 140 µs at 70,000 a second in three cells, against a floor of 27. See [the table](where-the-time-goes.md).

**Result.** No part of that is large, and what was tried gained about 2 µs. **The target is missed.**

Runs are that table's, for 5 s with a retention of 5 s and no compiler's profile, on 32 cores that ran nothing else. One throwaway build had a switch for each option. It is in the history, as "Switches for the path's experiments" and the commits after it.
**The host's speed wanders:** one build at 65,000 a second had a median wait of 118 ms, and two minutes later 81. So a gain under a third of the wait, or under 3% of the CPU, can't be seen in a few runs.

## What was kept

| Change | Gain by itself |
| --- | --- |
| **The log's and the engine's threads give their processor back before they sleep.** Go's monitor took it after 10 ms, and then woke sixty times in a row. | The 15 replicas' monitors woke 10,000 and 14,000 times a second, and now 4,000 to 7,000. They took 0.34 and 0.44 cores, and now 0.14 to 0.26. That is about 2 µs an order. |
| **A vote finds its stream once,** where it made three lookups, and its instance's memory is fetched in bursts. A message's streams share one allocation. | Not measured by itself. Making votes now takes 3 µs an order in all five replicas. |

`entersyscallblock` and `exitsyscall` are reached by `go:linkname`, as `goyield` is. Go's source promises to keep them. If they go, the build fails.

## What gained nothing that showed

Each line has the added p50 and p99 in ms, and the nodes' µs. A star marks a run in which the host stole over a core.

| Option | With it | Without it, in the same sitting |
| --- | --- | --- |
| `GOMAXPROCS=6`, at 70,000/s | 173, refused, 294\* | 205, 504, 287\* |
| The usual time slices of 3 ms | 108, 181, 288 | the same |
| A beat that never stretches | 112, 212, 291 | the same |
| Each cell held to eight cores, and the shims to the rest | 111, 222, 297 | the same |
| The replicas' data in memory, so that no sync waits | 200, 812, 306\* | the same |
| The loop's thread takes every job back | 99, 177, 297 | the same |
| The loop's thread sends a job's votes if the engine has another, at 65,000/s | 89, 166, 304; 78, 131, 316 | 118, 252, 321; 81, 133, 312 |
| The same, always. The loop then spins until the engine's thread runs again. | 107, 209, 314 | the same |
| `O_DIRECT` for the log | 104, 196, 309\* | the same |
| Both of the last two | 68, 140, 321 | the same |
| Shims report once in a beat, and clients write half as often | 65, 155, 311; 81, 148, 309 | the same |

The first sitting has no undisturbed run without a switch. Later ones at 70,000 had medians of 87 to 114 ms, and took 287 to 293 µs.

To leave the votes to the loop's thread was also tried where the engines are the limit: two cells that are offered 85,000 a second. They served 70,500 and 70,900 with it, and 69,100 and 61,800 without, the last with more time in the kernel.
That is about 2%, for a turn that is split between two threads. It is in the history, as "Leave the sending to the loop when the engine has its next job".

Each node also reads its configuration a second time, just after its start. With 6,100 instances that is 0.4 s of CPU. It was left.

## Wrong guesses

- **That Go's monitor was the missing cost.** On a starved machine it made 39% of all context switches. On a quiet one it makes 10%. A starved machine misleads about counts too.
- **That the first 11 s are dear,** since the heap and the log's files still grow. After 28 s of warm-up the path took 135 µs, against 137.
- **That saved time would show as idle time.** The beat stretches only as far as entries queue, so a cell spends what it is given on more entries. Three cells kept 23 to 25 cores busy at 65,000 a second and at 70,000, with every option.

## The idle cores

In every run with three or four cells, 4.8 to 7.1 cores were idle while 15 to 35 threads were ready and waited for one. Each core was idle for about a fifth of the time.
That held in overload, with threads held to cores, and whether there were 80,000 context switches a second or 115,000.
We did not find why. These machines' kernel is started with `sched_vcpu_pack=15`, which is not in the mainline, so it may pack threads on purpose. We left it as it is.
