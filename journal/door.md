# The front door, and too many orders

All on one 32-core virtual machine that was busy with builds, so a figure is one run of 3 to 6 s unless it says
otherwise, and only runs in one row can be compared. The engine got faster between the sections.

## What an order costs at the door

At 12,000 orders/s HTTP/2 took a quarter of a follower's CPU, before the wake-ups that it causes. We measured the door
alone, in front of a replica that only waits 300 ms. The figures are its µs an order, with the added p99 in ms.

| client | orders/s | `net/http` | other scheduler | and one write an answer |
| --- | --- | --- | --- | --- |
| ours, 4 connections | 6,000 | 328 (1.5) | 286 (4.6) | 267 (1.1) |
| ours, 1 connection | 6,000 | 256 (1.5) | 253 (1.4) | 277 (1.6) |
| the same | 12,000 | 174 (10) | 160 (1.5) | 161 (1.5) |
| the same, both on 2 cores | 6,000 | 151 (7.8) | 125 (1.8) | 118 (1.3) |
| `net/http`, HTTP/2 | 6,000 | 305 (5.3) | 273 (1.7) | 281 (6.0) |

**Kept.** `net/http`'s write scheduler visits every waiting stream for each frame. `x/net`'s random one knows only those
with something to send. And the server flushes between an answer's header and its body, so `server/joining.go` holds the
header: 1.3 writes an answer in place of 2.1 on four connections. On one busy connection they were shared already.
The price is `x/net`'s server API, which is deprecated. Measure again on moving to Go 1.27, where it only wraps `net/http`'s.
The joining was [later deleted](streams.md).

In a whole cell that is little. The five replicas' CPU-s per 1,000, before and after: 0.73 and 0.69 with one connection
and 0.75 and 0.72 with four, at 12,000/s; with `net/http` as the client at 8,000/s, 1.02 and 0.98 over HTTP/2, and 0.95
both times over HTTP/1.1, which is unchanged. At the peak it is 2.16 and 2.14. No change in the wait shows through the noise.

**Wrong guesses.**

- That our own code mattered. Routing, token, JSON in and out and headers take 12 µs together, so we left them readable.
- That handlers' stacks grow. They do until the first collection has taught the runtime their size: 0.2% of a real run.
- That reading each connection only once a millisecond would share wake-ups. It halved the reads, saved 2%, and added 0.8 ms.

**What is left** is the library's hand-offs between goroutines, and the threads that they wake: with `GOMAXPROCS=1` the
door took 226 µs where it had taken 399, at 2,400/s. Only a server of our own would remove them.

## Over capacity, the cost was the refusals

Offered 20,000/s, a cell first reached waits of 36 s. It held every request that it could not look at, memory reached
its limit, and the collector took a quarter of the CPU. `chaos` then showed worse: a backlog of 100,000 orders, each
resent every second, never drained. So a replica refuses before queueing when its core is behind, and shortens a queue
that stays long, and our client gives resends turns that follow what gets through.

Other clients have no such manners. `bench storm` resends every 429 at once, and the cell collapsed: of 304,000 orders
it had served 103,000 after 30 s. These are the orders that it served in the tenth second, with `--rate 18000`.

| | orders/s | |
| --- | --- | --- |
| A brake on connections that keep being refused (`gate/brake.go`) | 3,500 | |
| An overload lasts until nothing has been refused for a second (`replica/admission.go`) | 12,200 | |
| **Both** | 20,100 | kept |
| Both, and no admission while a quorum's pulses lag | 16,100 | dropped |

**The cause was what was let in,** more than what was refused, which was our first guess. The queue's limit went from 4,096
to 512 when it had been long for 0.8 s, and back as soon as it was short for a moment, as it is after any large batch.
So a storm let in thousands again and again, each agreement took a second, the heap stayed at its limit, and replicas
fell behind, gave up their waiting orders and had them resent. The brake then keeps the refusals to about 1,500 a second
for each core, up to six, by not reading. It forgives large debts, so we have seen 1.5 to 2 times that get through.

With both, a backlog of 100,000 drained in 6 s, and one of 76,000 that was resent every second (`slow-storm`) in 7. So did
80,000 behind 15,000 HTTP/1.1 connections of `net/http`, in 4, and 140,000 over its HTTP/2 in 8.
A storm still costs a quarter of what the cell could serve,
and our client [took a braked connection for a silent one](bugs/O11-client-hangs-up.md), and resent. HL7 [got its brake later](bugs/A4-unpaid-hl7-messages.md).

**"Normal again after 19 s"** did not come back: the same command gave 1 s before any of these changes. The row judges
each second's p99, so one bad second is enough, and we found two sources of those: a base rate at the edge of capacity,
and the [driver's collections](driver.md). Only the runs at 18,000 and 26,000 were made after those were postponed.

| `bench overload --rate` | p99 in the seconds before, ms | served, % | 429, % | normal after, s |
| --- | --- | --- | --- | --- |
| 15,000 | 41 to 53 | 193 | 0 | 1 |
| 18,000 | 38 to 99 | 162 | 14 | 6; the backlog was gone in 1 |
| 24,000, which was over capacity | 217 to 455 | 90 | 53 | never |
| 26,000, just over it | 104 to 313 | 91 | 52 | 17, **missed**; waits were as before in 1 |

## A 429 from one replica

With the leader's disk crawling, it refused 110 orders that the others would have taken, and they waited out
`Retry-After`'s second. The client now puts a request's first 429 to one other replica at once. It may do so 1,000 times,
and then once for every ten answers, so a full cell gets a tenth more attempts at most. It does not shun the replica,
since in an overload that would drive all orders at whichever had not refused yet. That alone left 1.2 s:
the [cause](speed.md) was in the replica.
