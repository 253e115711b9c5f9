# The cost of an order

## The problem

`bench` measured CPU time while the traffic was offered, and divided it by every order that was acknowledged in the end. A cell that fell
behind worked off its backlog after the meter had stopped, so the worse it collapsed, the cheaper it looked. One total also could not say whether a
change had helped the path, the engine or the store.

## What is counted

- **Served** orders are those first acknowledged while the meter ran, whichever phase sent them. Counting only the measured phase's orders would
  lose the last 320 ms of them, which is 4% of a run of 8 s.
- **`capacity` no longer resends a 429,** so a refused order stays unserved and is infinitely slow. With resends it had a finite wait. Figures of a row that was refusing
  can't be compared with earlier ones.
- **The target for CPU is met only with the target for the wait.** Even over the orders served, a cell with a backlog is cheap, since its batches are large.
- **Stolen time** is from `/proc/stat`. It shows the host's other guests, and not other work on this machine.
- **Packets** are those sent on every device of the driver's network namespace, acknowledgments included. Other programs count too, unless the run has a namespace to itself.
  On zones, only the driver's machine is counted.

## The split

| Option | Verdict |
| --- | --- |
| CPU time by thread | Goroutines move between threads, and the engine shares one with Raft. |
| pprof labels | They need code in the nodes, so an earlier build could not be split. |
| The package of a sample's leaf | Most leaves are in the runtime or in a library. |
| **Any function on the sample's stack** | Chosen. It needs only `--cpuprofile`, and holds whichever goroutine runs the engine. |

A read from the store that the engine waits for is the engine's, since it takes the time of the one thread that bounds a cell. Raft's log is in the package `store`, but is the path's.
The collector's samples are shared by the time that each part spends allocating. The scheduler's go to the path, since wake-ups are what it causes.

The first version took the samples for the whole. But a stand-in's profile had only 52 of its 82 µs an order. `/proc/PID/task` showed where much of the rest went: Go's monitor
thread, which system calls wake, took 23% of a stand-in and 8% of a replica. Spreading that evenly would have flattered the path, so the time that the profiles lack is now the path's.

Profiling at 100 Hz probably moves the waits very little, but the machine was too busy to show that. So the shares come from a second run of the same trace, and the waits and
totals from a first with no profiles. That doubles the time. The profiles cover the warm-up and the drain too, and the shares are only as good as the second run: trust them at a rate that is carried.
