# A cell over three distant zones

The way to lose a whole site and no order is one cell over three sites, two, two and one. An asynchronous copy would forget doses.
`[[region]]` already means some cells with their own outside systems, and a *zone* already means what is lost at once. So a cloud's region is a zone here, and there is no new kind of layout.

Real processes ran on one 32-core machine that other work kept at a load of 50 to 260. Between a tenth and a third of the packets were routed over 1 ms late, so the waits are too long.

## Our first guess was wrong

We expected the timeouts to need raising. They did not: the first run of `distant-cut-z1`, with no change to a core, failed no order, and the longest added wait was 881 ms.
Silence is judged by the gaps between heartbeats, and distance does not lengthen those. Three other things were wrong.

### Votes split

Replicas took turns to campaign, 12.5 ms apart, which is less than one crossing. The turns also waited for the replica that had died beside the leader.
These are 100 simulated runs each, under traffic, from the loss of the leader's zone to a new leader.

| Zones | The loss | Before: median and longest, ms | Split votes | After | Split votes |
| --- | --- | --- | --: | --- | --: |
| on loopback | killed | 22, 37 | 0 | 10, 17 | 0 |
| 2 ms apart | killed | 29, 43 | 0 | 15, 22 | 0 |
| 2 ms apart | silent | 155, 278 | 1 | 140, 267 | 3 |
| 30 to 60 ms apart | killed | 290, 1,287 | 58 | 122, 426 | 1 |
| 30 to 60 ms apart | silent | 417, 1,455 | 57 | 248, 313 | 0 |

A turn now lasts three round trips to the nearest majority, which alone matters far apart. Every replica knows that same figure from the heartbeats. We rejected each replica's own farthest peer, since turns of different lengths overlap.
Close together, the gain is from the first turn beginning after 3 ms, and from skipping peers that are gone or have shown a shorter log (`internal/core/replica/turns.go`).

### The standbys took the work

Whichever shim bid first held a system. In `distant-cut-z3` the standbys won, and the lead followed them away from the hospitals. A step takes one round trip if the shim is beside the leader, and about two if not.
A standby now holds back for its first 250 ms with a serving cell, and `shim_zone` puts the first shims together.

We did not make a standby hand the work back by itself. A zone that comes and goes would then put calls in doubt each time. The price is a step in the runbook.

### There were no standbys by default

Without `--standby`, the loss of the shims' zone failed every order after 30 s. `init --hosts` now gives them wherever two zones run shims. On one machine a standby would die with the first shim, so there is still none.

## What it costs

The floor is four commits. That is 120 ms with the leader in z1 or z2, and 180 in z3. Once z1 is gone it is 300, with the hospitals' own four crossings. [The page](../docs/operating/deploying.md#distant-zones) has the runs.

A layout with no standbys was also tried, with the shims, the systems and the clients in a fourth place and 60 ms between any two. The median added wait was 506 ms, against a floor of 480. The cut of the leader's zone failed no order, and the longest wait was 1,480 ms.

The simulator now puts about one run in twenty on such zones. 150 of those passed. The draw was chosen so that it moves none of the seeds that have ever failed.

## A killed zone at 3,000 orders a second

`kill-zone` had a p99.9 of 78 and 82 ms before the change to the turns, and 63, 69 and 65 after it, on the same busy machine. The wait for a fourth clock was already gone where clocks agree, and we left that rule as it is.

The maximum stays near 180 ms, and is not the election's. Those orders are behind another in a lane, and wait for its call of up to 200 ms. Calm stretches have them too, at 141 to 207 ms.
