# A follower in reserve, and a beat that stretches

## The problem

At 3,000 orders/s the nodes took 0.68 of 15bb5326's CPU, against a target of 0.6. Near capacity the path took 150 µs an order, against 55. Most of both is for each entry, whatever it holds.

These are system calls for one entry at 3,000/s, from `perf stat` over 2 s on a busy machine. Both had a least beat of 1.2 ms. We made 370 entries a second, and the skeleton 645.
No follower was in reserve. Heartbeats and the door are counted in.

| | write | read | ppoll | epoll | futex | sync | pwrite | nanosleep | Switches |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Our leader | 13.4 | 13.1 | 3.6 | 3.7 | 7.3 | 1 | 2.9 | 3.9 | 21.6 |
| The skeleton's | 13.2 | 8.9 | 4.9 | 0.1 | 3.8 | 1 | 1 | 1.2 | 11.0 |
| Our follower | 6.7 | 4.8 | 2.1 | 1.4 | 4.4 | 0.9 | 2.7 | 3.6 | 15.6 |
| The skeleton's | 5.1 | 2.9 | 2.8 | 0.1 | 3.7 | 1 | 1 | 1.1 | 9.0 |
| Our cabinet's shim | 2.8 | 5.8 | 4.0 | 2.4 | 1.0 | 0 | 0 | 0.7 | 5.8 |
| The skeleton's | 1.9 | 5.3 | 3.9 | 0.1 | 0.2 | 0 | 0 | 0.1 | 3.2 |

**Wrong guess:** that we send far more messages. We send about as many. The difference is Go's monitor and poller, the marker's and the note's writes, and HTTP/2's goroutines.
None of those is over 6% of the nodes' time. So we looked for ways to pay for fewer entries.

## The reserve

A commit and a call each need three replicas, but all five paid for every entry. Now a busy leader sends one follower its entries only every 10 ms.
That one rule thins out its appends, syncs, acknowledgments, commit notices, jobs and votes together, and the shims' wake-ups with them. It only delays messages, so it can't touch a promise.
One lost follower costs no wait. Two that fall silent cost each step up to 10 ms, until they are missed. A broken connection calls the reserve up at once.

These ran in turn on a quiet 32-core virtual machine, for 3 s each at 3,000/s. The host's speed wanders, so the last column divides the nodes' time by the stand-ins'.

| Prompt followers | The others' beat, ms | Added p50, ms | p99, ms | The nodes' µs | As a share |
| --: | --: | --- | --- | --- | --: |
| 4 | | 13.1, 12.2, 11.7 | 19.2, 16.2, 15.3 | 1,440, 1,423, 1,274 | 1 |
| 3 | 5 | 11.8, 12.0, 12.2 | 15.8, 16.3, 16.2 | 1,247, 1,235, 1,279 | 0.93 |
| 2 | 5 | 12.2, 12.3, 14.4 | 16.5, 17.2, 19.3 | 1,203, 1,184, 1,311 | 0.88 |
| 2 | 10 | 12.7, 11.5, 14.4 | 18.8, 15.8, 19.5 | 1,178, 1,101, 1,272 | 0.87 |

With two prompt followers each step waits for the slowest of three. On three cells at 54,000/s that gave a p50 of 47, 45 and 56 ms, where four gave 32 in their one undisturbed run. It saved 5% of the CPU.
The wait wins, so three stay prompt. Three with 10 ms, which is what we took, was not measured by itself.

There is no reserve where any peer is over 1 ms away, because followers there learn of commits from each other. Nor is a follower kept in reserve while it has clients.
On a starved machine, peers seemed that far. So distance now goes by the quickest of 64 round trips.

## The stretched beat

The beat followed the bytes, and knew nothing of the processors. A cell on two cores still made an entry every 1.2 ms, and those only queued.
Now the leader times one entry after another until it has applied it, less what its disks and network account for. The beat is at least half of that, up to 16 ms.
The figure falls at once and rises slowly, so one stall changes little. Shims are told of it, and report twice in a beat.

On three cells at 75,000/s with cores to spare, it changed nothing that we could measure: 258 and 257 µs with it, and 263 and 259 without.
While the host stole 11 to 16 of the 32 cores, three cells served 33,000 and 32,000 a second with it, and 24,000 and 20,000 without. With 5 stolen, both served 58,000.
[The overloads](national-load.md#overload) have it together with two other changes.

## Smaller changes

| Change | Gain by itself |
| --- | --- |
| The stand-ins wait for their alarm on a thread. Go had put its monitor to sleep and woken it for each ring. | 337 to 211 µs an order at 3,000/s, and 35 to 27 at 54,000. |
| Raft's messages are encoded into memory that is used again, and decoded with no first copy. | Eight allocations fewer for each entry. Its time was not measured. |
| [Huge pages](huge-pages.md) for every process | 365, 363, 358 µs became 350, 342, 350 at 54,000/s, and the p50 fell by a fifth. Replicas and stand-ins have them. |

## What failed

- **A checkpoint only every 2 to 4 s, in a cell with over 4,096 orders in flight.** We expected 5 µs and fewer stalls. At 75,000/s the nodes took 258, 267 and 253 µs, against 258 and 257.
  The p99 was 133, 179 and 76 ms, against 94 and 64. The larger writes are the likely cause. It is in the history, as "Take fewer checkpoints in a cell with many tasks in flight".
- **Collapsing the heap onto huge pages every 2 s,** so that no fault waits for one. It took 2% of a follower's time in one profile, and to ask at the start takes none.

Three more were not built. A `ppoll` that Go is not told of would rest on its preemption signal. A leader that ignores its shims until its beat would spoil the round trips by which leaders are chosen.
A stream door with its own HTTP/2 is the largest gain left, and needs more time than we had.

## Beside 15bb5326

This is the one round of two in which the host stole nothing, at 3,000/s. In the other it stole 9 cores from 15bb5326, and ours took 1,336 µs, with a p50 of 13.4 ms and a p99 of 42.

| Build | Added p50, ms | p99, ms | The nodes' µs |
| --- | --: | --: | --: |
| 15bb5326 | 11.5 | 18.1 | 1,918 |
| **Now** | 11.7 | 15.4 | 1,145, or 0.60 |
| With a least beat of 0.8 ms | 10.8 | 14.3 | 1,298, or 0.68 |

We kept 1.2 ms, since 0.2 ms is less than two runs of one build differ by.
