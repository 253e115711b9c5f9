# How orders share the wait

An order makes about three rounds of calls, each of 20 to 200 ms, so it spends about 310 ms at outside systems. At
3,000 orders/s a thousand are waiting at once. They must overlap, in the same way on all five replicas, with the results
of one serial order. We built four schedules on the same engine and measured them.

- **serial** is plain agree-then-execute: an order starts when the last has ended.
- **round-robin** is Aegean's pipelining. An order runs until its next outside call and yields to the next slot of a
  ring. A turn lasts until that order's reply is in, so a slow reply stalls the round. Lanes stay underneath, to keep the
  results right. The ring is sized in its favour: a slot for every order in flight, empty slots cost nothing, and a new
  order makes its first call without waiting for a turn. A smaller ring only adds a queue in front.
- **total** has one lane a system, and acknowledges in position order.
- **lanes** makes an order wait only for earlier ones of its patient or its bin.

The first two are in commit `d8cd47f`.

## Numbers

Added wait of all orders in ms, as p50 / p99. Each is an audited run on a fresh seed:
`unidose-lab bench peak slow-calls --ordering NAME --duration 15s`, with `--rate 2` for serial. The 32-core machine was busy
with other work. Runs 1 to 3 alternated, beside each other, at a load average of 60 to 145. Run 4 was at 17 to 47.

| `peak` | run 1 | run 2 | run 3 | run 4 |
| --- | --- | --- | --- | --- |
| lanes, 3,000/s | 223 / 742 | 37 / 99 | 73 / 158 | 11 / 29 |
| round-robin, 3,000/s | 461 / 832 | 290 / 526 | 258 / 474 | 258 / 477 |
| total, 3,000/s | 395 / 772 | 445 / 1,563 | 358 / 755 | 324 / 696 |
| serial, 2/s | 861 / 2,962 | 3,412 / 6,274 | 5,571 / 12,019 | |

| `slow-calls`: 1 in 1,000 takes 2 s | run 1 | run 2 | run 3 | run 4 |
| --- | --- | --- | --- | --- |
| lanes, 3,000/s | 194 / 509 | 47 / 159 | 21 / 55 | 18 / 77 |
| round-robin, 3,000/s | 5,716 / 6,433 | 5,517 / 6,000 | 5,223 / 5,796 | 5,328 / 5,775 |
| total, 3,000/s | 4,904 / 5,818 | 4,997 / 5,861 | 4,923 / 5,702 | 4,888 / 5,693 |
| serial, 2/s | 676 / 2,351 | 737 / 3,148 | 2,603 / 4,776 | |

The figures for lanes follow the machine's load, and say little about lanes: in run 1 of `peak` the noise was as large
as the difference. The rivals' figures hardly fall as the machine quietens, because the schedule sets them.

Serial saturates near 3 orders/s, which is one order in 310 ms. Offered 6/s and 10/s, it acknowledged 93 and 82 orders
in the first 30 s. Its added p50 was 2.6 s at 3/s, 5.4 s at 4/s, 11 s at 6/s and 18 s at 10/s. Even 2/s queues, since
orders come in bursts. Its runs have only 22 to 118 orders, too few to meet a slow call often, and their p99 is the worst.

## Why lanes

In a round, every call takes as long as the slowest that is out, and with hundreds out that is the slowest there is:
three times 200 ms in place of 310 ms, which is the 260 ms measured. Nine slow calls a second mean that one is always
out, so every step of every order takes nearly 2 s. `total` pays in the same way at each system, and again at the end.
The design's model had its p99 at 1.12 times the floor's at the peak. That was far too kind.

Only with lanes does a slow call delay just the orders that depend on it, so lanes are the default. `total` stays for
those who need each outside log in position order. The other two offer nothing that `total` doesn't.
