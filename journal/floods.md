# Strangers at the ports, and scans off the loop

## The problem

Every port had a fixed number of places, and when they were taken a newcomer waited. So whoever filled a port first owned it:
1,280 silent connections on three peer ports kept a restarted shim out. HTTP/2 streams were limited for each connection only, so four
connections held 32,000 goroutines. And an export read 256 records on the replica's one loop, so 5,000 of them at a time stopped
its heartbeats.

## The gate

One package, `gate`, stands in front of all four kinds of port. A connection is a *stranger* until its door has seen a valid token
or certificate, and then a *member*. The two have separate budgets, so strangers cannot take from the members'.

| Port | Strangers | Their extra memory | Safe for | Members' memory |
| --- | --- | --- | --- | --- |
| HTTPS | 3,072 | 96 MiB | 500 ms | 256 MiB |
| MLLP | 1,024 | 16 MiB | 250 ms | 64 MiB |
| Peer | 1,024 | 16 MiB | 250 ms | one link for each node |
| A shim's monitor | 512 | 8 MiB | 100 ms | there are none |

These were the choices for a full port.

| Option | Why not, or why |
| --- | --- |
| Limits for each source address | A load balancer gives everybody one address. |
| Shorter timeouts | A flood dials again. The peer port already gave up after 2 s. |
| Close the oldest stranger | A fast flood pushes each newcomer out before it can finish its handshake. |
| Close the least advanced stranger | A flood that completes handshakes leaves only newcomers to close, since all begin silent. |
| **Close the oldest at the fullest stage, but none within its grace** | Kept. The stages are silent, heard and conversing. During the grace, newcomers wait in the kernel's queue. |

When strangers' memory runs out, the one with the largest product of bytes and age is closed. A stranger's HTTP/2 connection is not
read while it has 8 streams open. It is not closed, because an honest client's first burst arrives before its token has been
checked. Streams are counted in the write scheduler, since a stream outlives its handler when the client takes no answer.

A token gets 429 once its requests hold more than is still free, which for one token alone is half. If the members' budget runs
out all the same, the token that holds most loses its least recently used connection.

Members may also use the places that no stranger is in, 120 MiB at the HTTPS port. Without that, an HTTP/1.1 client that sent 3,000
orders a second to one replica reached its limit during one election. To raise the members' budget would have raised the worst case too.

## Scans

A scan first passes through the log as an empty read, which is what makes it respect real time. It then waits for one of two turns,
and tokens get turns in rotation. In its turn the loop makes a *view*: a copy of the list of writes since the last checkpoint, and a
Pebble iterator. The scan reads that on its own goroutine. A turn then rests, so that scans take about half a core at most.

We passed over reading only the last checkpoint, which needs no copy but would make each page wait up to a second. We also passed
over taking the turn before the log, where it would be held while other replicas answer.

The lists of doubts and incidents are in memory, so the loop still copies them, but only in a turn. A chart is fetched on the loop and
decoded off it. Callers of `/v1/status` share one event. Reads have their own queue, shared by token and not by hospital, and so
does the list of reads that wait. The queue in front of the loop is shared in the same way.

## Bounding memory was not enough

With only the budgets above, the floods did no harm on 32 cores, but on three they still caused an election. Go has no
priorities: the loop waited behind hundreds of handlers, and single turns took up to 750 ms. These steps followed, each measured
with one or two runs.

| Step | Elections | The leader's longest turn |
| --- | --- | --- |
| A fixed rate for each token's reads and mistakes, and 429 in place of holding a body when a token is over its share | 1 | not measured |
| That work, and handshakes, go to the back of the run queue first (`gate/turnstile.go`) | 1 | 751 ms |
| A stranger's own allowance is 8 KiB, and strangers share 256 KiB/s beyond it | 1 | 260 ms |
| The turnstile also pauses for 8 times as long as the run queue took | 0 | 230 ms |

A wrong guess was that a fixed rate would do. Any rate is too high for a machine that is busy enough. Another was to let a scan's
turn rest for three times its wall time without limit: on a starved machine that kept honest exports waiting for 10 s.

## Before and after

`unidose-lab chaos --floods 15s` runs every flood at once against the leader and two followers, with about 13,000 connections, beside 500
honest orders a second. It kills and restarts the cabinet's shim meanwhile. The honest FHIR and HL7 clients dial anew for every order.
An honest request fails if it has not been served in 10 s. Without floods an order takes about 330 ms.

"Three cores" means that all 13 nodes, the floods and the honest clients shared them. The machine was busy with other work throughout.

| | Before, 3 cores | After, 3 cores, 4 runs | Before, 32 cores | After, 32 cores |
| --- | --- | --- | --- | --- |
| JSON orders that failed | 8,866 of 16,817 | 0 of 44,118 | 8,126 of 14,446 | 0 of 9,326 |
| FHIR and HL7 orders that failed | 148 of 148 | 0 of 534 | 150 of 150 | 0 of 150 |
| Exports and probes that failed | 210 of 222 | 0 of 801 | 211 of 225 | 0 of 225 |
| Median JSON order, ms | 11,081 | 442 to 507 | 11,821 | 323 |
| Slowest honest order, ms | 29,796 | 1,220 to 2,437 | 27,639 | 600 |
| Elections | 4 | 0 | 9 | 0 |
| Largest replica, MiB | 1,121 | 589 to 620 | 1,200 | 619 |

At the peak without floods, the gate's own functions were under 1% of the replicas' profile. The machine was too noisy for its effect on
the added wait to be seen: with and without it, three runs each gave a p99 of 60 to 150 ms.

## What is left

- The margin on three cores is not wide: turns of 230 ms were seen, and an election needs 400.
- The budgets are estimates. All ports full at once, on a replica whose store has filled its caches, has not been measured.
- Handshakes give way to the loop, but honest ones wait in the same line as a flood's.
- A connection that has sent no request looks like a stranger's, and may be closed in a flood. The Go client dials again.
- A connection counts against the first token that it shows, so tokens that a proxy mixes on one connection share their limits.
- A token that may order for every hospital can fill every hospital's share of the cell.
