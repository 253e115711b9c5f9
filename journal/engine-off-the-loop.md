# The engine off the Raft loop

## The problem

A replica's one thread ran Raft, the sockets and the engine. A cell was bound by that thread, and left 18 of 32 cores idle. Every long entry, checkpoint or read from the disk also held up
heartbeats and acknowledgments. So each turn had to be kept short, and a slow engine looked like a dead leader.

The rules for a disk that returns made the split dangerous. A replica may vote and answer only while it is trusted, its note must cover what it acts on, and a snapshot replaces its state.
Each of those can change while an engine is at work elsewhere.

## The options

| Option | Verdict |
| --- | --- |
| Two halves, with a queue each way. The engine's half owns the clients' waiters and the shims' streams. | Not built. It is the skeleton's design, and never idles the engine. But output can then wait in a queue while trust is lost, so each item needs a tag and a check. A request has two owners, and a stuck engine can't even tell its clients so. |
| A lock around the engine | Not built. The loop would wait for the engine whenever it looked, which is the fault to be cured. |
| **The engine is lent out, for one job at a time** | Chosen. |

A job is an effect, like a write of the log. It takes the engine, some committed entries and the waiting reads. It brings back receipts, ended tasks and checkpoints.

- **There is no queue of output, so none has to be dropped.** Votes are slices of the engine's packed bytes, taken between two jobs and after the check of trust. A snapshot is installed only between jobs.
- **The log is the queue of input.** It was bounded already.
- **The replica's pointer to the engine is nil meanwhile.** So a mistake is a panic in the simulator, and not a race in production. The loop goes by a copy of about 15 values.
- **Waiters and streams stay on the loop.** The engine's thread is the one that bounds a cell, and the loop's has time to spare.
- The price is that the engine idles for one turn of the loop between jobs. That share falls as the load grows, since a job takes all that has been committed, up to 256 KiB.

## What had to change with it

- **Each message from a peer is held against the log's ancestry,** which was read from the engine's table. To hold such messages until the engine was back would have let a slow engine delay an election.
  The ancestry is now a value in memory that never changes. It takes up to 4 MiB, which a start reads.
- **A leader whose engine alone is stuck kept the lead,** in the first design. Its loop was as quick as any. Nor did it fall behind in ticks, because no tick counts until the leader has applied the last.
  This was found by reasoning. It now hands over once three peers have been ahead of it for two election timeouts.
- **A replica tells nobody its note while a job decides entries.** It is about to act on them, so a takeover must not go by the older note.
- **A build that decides differently must not pass for one that has diverged.** Applying used to come before the heartbeat in a turn, and a test failed when it no longer did. Digests are now compared only when no other build's entries wait to be checked.
- **The early refusal of a full cell** asks the engine. An order waits for that only if one was refused in the last second.

## What it gains by itself

It saves no CPU, and was not meant to. At 3,000 orders/s with no beat and no other pacing, the nodes took 2,320 to 2,410 µs an order, against 2,010 to 2,070 for 15bb5326. A loop that is never busy makes more entries.
The added p50 was 10.7 to 11.5 ms against 10.8 to 13.0. [The beat](beat.md) spends that on fewer entries.

In the simulator, three runs in four have engines that trail by up to 0.1, 1 or 5 ms. In some, 3% of jobs take up to a second. It fails a run in which an untrusted replica votes or answers, or one acts beyond its note.
A planted job that votes because its replica was trusted when it began is caught by a scenario. With every job taking two election timeouts, the lead does not move, and no call is in doubt.
