# Stand-ins that are not the limit

## The problem

The four stand-ins took 174 µs of CPU an order near a cell's capacity, and fed directly they could not keep up with 130,000 orders a second. The target is 20 µs.
A profile of the cabinet under a cell at 15,000 a second had 35% in system calls, 23% in Go's scheduler, 8% in the heap of timers and 6% in parsing JSON.

**On [a quiet machine](#on-a-quiet-machine) they now take 22 to 24 µs at 130,000 a second, which misses the target.** Every other figure here is from a 32-core machine with a load average
of 200 to 350. That makes wake-ups fewer and waits for memory longer, and it swamps the tail of any wait.

## The floor

An order makes 2.9 calls. A prototype with no sync, no `settle` and no state spent 6 µs on them at 130,000 a second.

The rest is a cost for each wake-up. With replies at most 0.75 ms late, a busy stand-in wakes about 1,300 times a second to write, 1,000 to read and 200 to sync.
That is 10,000 wake-ups a second for the four, or 0.67 an order at 15,000. We measured about 75 µs for each, from the difference between that rate and 130,000.
Even at 20 µs each, the floor at 15,000 would be 19 µs. So the target there needs later replies, which would count as the cell's wait. We kept the replies punctual.

## The design

- Whoever touches a server does so in a *turn* of its `schedule`. A turn reads the clock once, sets the alarm at most once, and writes once to each connection that has answers.
- The lines of one read are parsed outside the turn, with no copy of their strings, and acted on in one turn.
- A timer is part of its call, on a hashed wheel with ticks of 16 µs. A bitmap finds the next one, so the alarm is not set when nothing waits. An idle stand-in used 0 ns in 10 s.
- Replies share a wake-up within a window that grows from 0.1 to 0.75 ms with the load. At 3,000 a second it is 0.1 ms, as it was.
- The turn writes to a plain socket itself, without waiting. A goroutine takes over only for TLS or a full socket.
- A schedule knows nothing of servers, and a test runs two on one. Thousands of instances could share one, but each still has its own goroutine for syncs.

The log is still synced in groups, at most every 5 ms, and no reply leaves before its line is on disk.

## What each change gains

`go test ./internal/ops/standin -run - -bench Orders -benchtime 1x` gives each stand-in a process and feeds it over TCP. These are µs an order at 130,000 a second, in
three rounds. Each line has the changes above it. The first has its logs on disk, and the others in memory, which saves up to 3 µs.

| Change | µs |
| --- | --- |
| Before | 38, 33, 40 |
| Turns, the wheel, direct writes, and lines encoded by hand. These were not measured apart. | 19.1, 20.2, 18.7 |
| A reply is encoded when it is performed, and a timer is added at the head of its slot | 19.2, 19.6, 19.9 |
| The index for `settle` files 64 entries at a time, in place of a map | 17.1, 16.0, 18.6 |
| The models: bins keyed by numbers, the formulary's replies made once, no copy of a request | 15.9, 15.3, 15.7 |

**The third line was a wrong guess.** The profile blamed waits for memory in the wheel and in encoding, and the change only moved them to where a slot is walked.
It stays because it lets go of a read's text sooner, and halves the wheel.

## Old and new in turn

| Fed by | Orders/s | Old, µs | New, µs |
| --- | --: | --- | --- |
| The benchmark, logs on disk | 3,000 | 398, 383, 467 | 337, 367, 416 |
| | 15,000 | 139, 129, 145 | 64, 81, 96 |
| | 130,000 | 38, 33, 40 | 16, 18, 20 |
| A cell of 15bb5326, `--skew 1` | 3,000 | 277, 165, 174, 300 | 230, 145, 219, 266 |
| | 15,000 offered | 105, 116, 155, 133 | 73, 87, 97, 72 |

The starved cell served only 2,700 to 6,900 of the 15,000. At 3,000 its batches decide the figure: the pair in which the new build lost had 4.6 and 7.9 packets an order.

How long after its latency a reply was read, with the logs in memory. It includes the feeder's own wake-up.

| Orders/s | Old: p50; p99, ms | New: p50; p99, ms |
| --: | --- | --- |
| 3,000 | 0.30, 0.29, 0.28; 4.2, 5.0, 4.3 | 0.27, 0.25, 0.25; 3.6, 4.8, 3.7 |
| 15,000 | 0.59, 0.41, 0.50; 7.8, 5.2, 6.8 | 0.62, 0.64, 0.70; 3.3, 5.5, 8.1 |
| 130,000 | 436 to 769; over 2,000, with the logs on disk | 2.6, 4.2, 15; 46, 54, 367 |

With the logs on the shared disk, one round of three was much worse for the new build: a p99 of 68 ms at 3,000 and 115 at 15,000, and a p50 of 166 at 130,000. We suspect slow syncs.

## On a quiet machine

These are three runs of 3b2a6f30 on a quiet 32-core AMD EPYC virtual machine. `TMPDIR=/dev/shm` put the logs in memory.

| Logs | Orders/s | CPU an order, µs | Late: p50, ms | Late: p99, ms |
| --- | --: | --- | --- | --- |
| On disk | 3,000 | 453, 434, 439 | 0.29, 0.27, 0.28 | 0.64, 0.62, 0.62 |
| | 15,000 | 98, 95, 98 | 0.63, 0.62, 0.63 | 1.25, 1.23, 1.26 |
| | 130,000 | 24.3, 22.3, 23.4 | 1.5, 1.3, 1.4 | 8.7, 6.7, 8.2 |
| In memory | 3,000 | 430, 380, 376 | 0.32, 0.28, 0.27 | 0.73, 0.60, 0.59 |
| | 15,000 | 98, 85, 83 | 0.68, 0.63, 0.62 | 1.36, 1.23, 1.21 |
| | 130,000 | 24.4, 20.4, 21.8 | 1.8, 1.3, 1.4 | 10.9, 7.6, 8.7 |

**Every run misses 20 µs, and replies at 130,000 are over 1 ms late at the median.** They are as late with the logs in memory, so the disk is not the cause. The feeder's own delay is included.

## Tried, and left out

| Idea | Result |
| --- | --- |
| `GOMAXPROCS=1` | One run: 72 against 85 µs at 15,000. A sync then holds the only processor until Go takes it back. |
| Raw system calls for the socket and the alarm, which do not wake Go's monitor thread | That thread fell from 23% to 8% of a stand-in. The total went from 85 to 83 µs in one run, and from 99 to 83 in another. It needs `unsafe`, and would not reach the target. |
| No sync | It would save about a quarter at low rates, but a stand-in that lost power would forget calls that it had answered. |
| One hand-written pass over a line | Not built. The two passes of the library's cached decoders are 12% of the time at 130,000. |
| A faster decoder in `once.NewStandin` | Not built. An application's types must decode as `encoding/json` decodes them. Its stand-ins get the server's gains, and were not measured. |

Another model read the adapted tests. They demand what they did: two only use the new encoder, and the test of an equal hash now forces the collision through the index's own hash. The rest are additions.
