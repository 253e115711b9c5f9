# Errands: built, measured, left out

**Problem.** At 3,000 orders a second we add 12 to 14 ms and take 1,250 µs an order, against targets of 8 ms and 1,000 µs. **Both are still missed.**
A follower wakes its log's thread and its engine's for each of 690 entries a second. An earlier probe that ran small jobs on the loop had saved 8% of the CPU, but let a slow job hold up Raft.

## What was built

The thread that polls does a job or a sync of up to 8 KiB itself, as an *errand* between two turns. Before it goes it arms an epoll, on which a deputy sleeps. To arm that wakes nobody.
If a message comes or a timer falls due meanwhile, the kernel wakes the deputy, which polls from then on. So Raft still waits for neither the disk nor the engine.
`errands.patch` has it with its tests and switches, and applies to 14f9d4ce.

All runs are `bench capacity --rate 3000 --skew 1` for 3 s, in turn on a quiet 32-core virtual machine, with no PGO and clean audits. The host's speed wanders, so the last column divides the nodes' time by the stand-ins'.

| Errands | Who sleeps where | Added p50, ms | p99, ms | The nodes' µs | Over the stand-ins' |
| --- | --- | --- | --- | --- | --: |
| **None** | | 15.0, 12.5, 12.3 | 125, 16.2, 16.3 | 1,321, 1,205, 1,254 | 4.90 |
| Jobs | All in the kernel | 14.2, 13.1, 13.1 | 18.7, 17.5, 17.0 | 1,358, 1,311, 1,271 | 4.95 |
| Jobs and syncs | The same | 13.2, 14.0, 13.2 | 17.3, 18.0, 17.2 | 1,320, 1,287, 1,311 | 4.99 |
| The same, and a beat of 0.6 ms | | 12.8, 13.2, 12.2 | 18.3, 17.2, 15.6 | 1,571, 1,617, 1,485 | 5.69 |
| The same, and shims that report every 0.7 ms | | 14.0, 14.7, 13.5 | 18.5, 19.8, 18.2 | 1,245, 1,315, 1,278 | 4.88 |
| The same, and `GOMAXPROCS=6` | | 13.3, 13.6, 12.7 | 17.3, 17.7, 16.3 | 1,248, 1,340, 1,228 | 4.94 |
| **None,** on another host | | 15.2, 14.1, 12.8 | 25.9, 19.8, 16.5 | 1,412, 1,358, 1,240 | 4.82 |
| Jobs and syncs | Workers on channels, the deputy in Go's poller | 15.4, 14.1, 13.4 | 21.1, 18.5, 18.2 | 1,325, 1,206, 1,196 | 4.70 |
| Jobs, and followers' syncs | The same | 14.9, 13.9, 14.0 | 19.5, 18.6, 18.2 | 1,349, 1,241, 1,220 | 4.71 |
| Jobs and syncs | Workers on channels, the deputy in the kernel | 15.3, 14.1, 13.9 | 20.2, 18.5, 18.1 | 1,278, 1,257, 1,225 | 4.71 |

**It saves 3% of the CPU and no wait, which does not pay for 250 lines of hand-over between threads.**

## Why

- The first version gained nothing. Threads that now slept for long kept their processors, so Go's monitor took those away, and woke 1,600 times a second in each follower where it had woken 170.
- **Wrong guess:** that a hand-off costs a wake-up of an idle core. This kernel packs threads onto few cores, so the worker mostly runs where its waker has just gone to sleep. The bells were 9% of a follower, and the watch with its timer took back a third of that.
- A leader is nearly always interrupted, since some shim reports every 0.25 ms.

## Where the time is

These are shares of the samples, with no errands. A follower takes 0.55 cores, the one in reserve 0.23, the leader 1.16, and the four shims 0.8.

| % | The engine | The log | Sending | Receiving and polling | Bells | Go's scheduler | HTTP/2 and the door | The rest |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| A follower | 23 | 18 | 15 | 13 | 9 | 5 | 1 | 16 |
| The leader | 11 | 9 | 15 | 17 | 5 | 16 | 14 | 13 |

An engine takes 42 µs an order here, since it finds its caches cold at each entry of four orders. No one part is left whose removal would reach the target.

**The disk is a quarter of the wait.** With every folder in memory the p99 was 13.1 and 13.4 ms. With only the replicas' on the disk it was 16.9 and 16.0, and with the stand-ins' too 17.6 and 17.7.
Four replicas sync each entry at the same moment on one virtual disk, and each sync sleeps about three times. So this machine misses a p99 of 12 ms with no disk at all.
Half the beat saves under 1 ms, for 14% more CPU. What is left is the five hops in each step, and only speculation removes one that matters.
