# Moving the lead and the clients away from whatever is slow

A dead leader was replaced in half a second, and a slow one never was. Only a disk that was stuck for 400 ms moved anything, by
rules of its own. With the leader's packets 20 ms late, or its processor stalled for 40 ms in every 60, the slowest 1% of
orders took about six times as long for as long as the fault lasted.

## What was built

Each heartbeat carries a timestamp and echoes the receiver's (`internal/core/latency`). From its round trips and its peers' sync times,
each replica works out its *cost*: a commit plus a round trip to the shims, were it to lead (`replica/cost.go`). A cost has two ends, taken from
the last 64 samples in groups of eight. The *best* is the median of the groups' minima, and shows distance even on a busy machine. The *worst* is
the third highest of their maxima, and shows stalls and lost packets if they recur.

| If | for | then |
| --- | --- | --- |
| the leader's worst is over twice a ready peer's, and 10 ms more | 0.25 s | that peer gets the lead |
| the leader's best is over 1.25 times a ready peer's, and 0.5 ms more | 2 s | the same |
| a peer reaches more replicas and shims than the leader | 1.4 s | the same |
| a replica's worst is over twice that of three ready peers, and 10 ms more | 0.25 s | its `/readyz` says 503 for 5 s, and it goes on answering |
| its sync has also lasted `timing.election`, and it does not lead | | it refuses orders, as before |

The first two waits double with each recent change of leader beyond two, up to 32 times. They also grow with the time that a vote takes on slow disks.

Heartbeats now go every 25 ms, and not every 50. A leader is given up after twice its longest recent gap plus a heartbeat, but not before 120 ms or
after 400 (`replica/silence.go`). A leader that hears no majority for as long steps down, which is what replaces a deaf one. All other timeouts
still went by `timing.election` ([they now allow for a slow majority](bugs/O5-slow-processors.md)), and the rules of [trust](trust.md) are unchanged.

## Figures in the simulator

Three zones are 2 ms apart, and a follower is sent a read every 5 ms, which takes one agreement. Each figure is the worst of eight seeds.
*Off* is the same code with the two rules on cost and the shorter timeout switched off.

| Fault | Figure | Off, ms | On, ms |
| --- | --- | --- | --- |
| the leader's packets are 20 ms late | p99 from 2 s on | 52 | 6.1 |
| the leader runs for 20 ms in every 60 | p99 from 2 s on | 44 | 6.1 |
| the leader is silent | max | 431 | 161 |
| the leader is deaf | max | 434 | 157 |
| none, and the lead moves to the shims' zone | max, which is the handover | 6.3 | 14 |

The lead leaves a late leader, a slow disk or a slow processor after about 0.9 s. Twenty minutes with 30 ms of jitter
everywhere changed no leader, and no replica was avoided. A follower that loses 5% of its packets is avoided after 1.8 to 3.2 s, which **misses** the 2 s.
Only about three of a link's 64 samples show such a loss, and three of the four links must show it at once.

## What real processes showed

Every run is in [the benchmarks](benchmarks-of-january-6.md). At 3,000 orders/s they found two faults of the design, and one miss that stands.

**The trial hid a fault.** The lead settles beside the shims a few seconds after a start, and `late-leader` sometimes struck during the new leader's
trial. It then kept the lead for over 2 s, and the p99 was 2.8 times calm. A trial now excuses a far worse cost only if the predecessor had one too.

**A follower's return cost more than its loss.** After 8 s away, Raft handed over all that it had missed at once. The leader's loop stalled
for 130 to 220 ms as it sent that, so the others elected a new leader, which then did the same. The nodes' own `stall` lines showed this. A turn now sends a
follower about 256 KiB of committed entries. A smaller limit on bytes in flight would have been simpler, but would also slow a cell whose syncs are slow.

| Longest added wait at a follower's return, ms | Before | After |
| --- | --- | --- |
| five machines | 648, 384, 119 | 52, 53, 54 |
| five machines | 648, 384, 119 | 40 to 84, in 16 runs |
| `follower-returns`, on one machine | 191, 568, 110 | 123, 61, 75 |

**A leader that is cut off still misses 250 ms on a busy machine.** No order moves for about 170 ms, of which the timeout is 120. The client's 1,400 hedges
then compete with the election for processors. A split vote, in which two candidates share the four votes that are left, adds 100 to 200 ms.
Two other designs were tried, on 8-core machines that ran all the nodes. Each line has the longest added waits, in ms, of runs on one machine.

| Design | `silent-leader` | `mute-leader` | `deaf-leader` |
| --- | --- | --- | --- |
| **as it is** | 222 to 279, in 9 runs | 249 to 298, in 6 | 300 to 423, in 6 |
| a least timeout of 80 ms | 192, 217, 222, 228, 238, 374 | 279, 287, 374 | 326, 346, 412 |
| that, and whoever could vote for the first candidate puts off its own campaign by 50 ms | 236, 246, 249 | 285, 363, 381 | 296, 314, 417 |

The shorter timeout usually saved 35 ms on a silent leader, but no worst case got better. With a mute leader, 4 of the 9 runs that had it met a split vote, against none of 6 without.
We guess that each follower's timeout then comes from its own gaps, which spoils the order of their turns. Neither design was kept.

On five machines, six runs with a leader cut off took 208 to 233 ms, except for one of 271. On a quicker 8-core machine, nine took 198 to 247 ms, except for
one of 363 with a mute leader. That one had no split vote, and we have not explained it. A few dozen orders waited about 170 ms longer than the rest, and only in the two
stages that involve the client. So suspect a hedge whose proposal, or packet, was lost and resent after 200 ms.

With 30 ms of jitter for 20 minutes, the lead moved once and there was no other election. The extra heartbeats did not show in the service's processor time:

| Orders/s | Before | After |
| --- | --- | --- |
| 23 | 0.80 cores | 0.80 cores |
| 300 | 3.20 s per 1,000 orders | 3.17 s per 1,000 orders |

**The calm row across zones is not expected to reach 0.8 of its p50 by this alone.** The lead does settle beside the shims. But a call's third vote
crosses a zone wherever the leader is, so by our count an order saves only its client's round trip to the leader, which is 2 ms of about 30.
Its wait is in four nearly equal stages, one for each agreement. The rest must come from fewer hops in each.

## What failed, and what was passed over

| Option | What happened |
| --- | --- |
| Compare costs, with only the doubling waits to damp it | When leading is itself what makes a replica slow, the lead went round: 15 moves in two minutes. A new leader now has a trial of 3 s, and what it gains in cost while its predecessor loses is added to every rival's. That gave 1 move. |
| Limit that burden to the predecessor's fall | It moved again, because a leader leaves before its cost has shown the whole burden. The limit is twice the fall. |
| Tell peers the measured cost alone | With all five stalled for 200 ms each second, the lead moved in 4 seeds of 8. Only some replicas had a timestamp on its way, and the rest looked quick. A replica now states no less than its own recent stall. |
| Find a slow processor by round trips alone | A leader that ran for 20 ms in every 420 kept the lead for over 10 s. It woke just in time to stop each election, and took one sample a time. Its own stalls now count, once for each heartbeat that they miss. |
| Judge a disk by its window of samples alone | A stuck leader kept the lead for over 800 ms, where the old rule took 400. A long sync now counts at once. |
| Refuse orders as soon as three peers look quicker | When all disks stalled together, the first to notice refused. It now waits the same 0.25 s as the rest. |
| Send the whole matrix of round trips | Not built. Each replica can work out its own cost from its own row, so one range is enough. |
| Echo the latest timestamp | Not built. TCP delivers a resent packet together with the next, which would hide the loss. The slowest is echoed. |

## Limits

- Nothing measures the way from the clients. A replica whose link to them alone is bad stays ready, and only a client can notice.
- On a host where all replicas stall for over 50 ms every few seconds, a fault must be twice as bad as those stalls before clients avoid it, and timeouts drift back toward 400 ms.
- If a leader was left for being far worse, a fault that strikes its successor waits for the end of the trial. It may be taken for the burden of leading, if the predecessor has just recovered.
- A leader that is only a little slower than its peers can keep the lead for half a minute. On five machines, two calm runs of nine had a p99 of 54 and 62 ms, and got quicker once the lead had moved.
