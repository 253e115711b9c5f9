# Brief outages, played in the simulator

Two promises were tried on cases that no test had: that an outage shorter than half the deadline fails no order, and that no hospital starves another.
A throwaway search drew the systems' abilities, sockets, latency and traffic, and hung a system or paused its shim for 13 or 14 s, under up to 100 orders a second.

| Case | Runs | Orders that failed |
| --- | --: | --: |
| One hot bin, at a cabinet that is not `ordered` | 18 | 0 |
| The leader dies or pauses during the outage | 18 | 0 |
| The formulary hangs, and has no abilities | 19 | 0 |
| The formulary hangs, under `total` | 17 | 0 |
| One hospital floods, and three others send one order a second between them | 19 | 0 |

The quiet hospitals met 429 in two of the last, about a third of the time. Both had `total` with systems that are not `ordered`, where the cell takes one order at a time and their own orders fill it.

**The margin is thin when a second fault follows.** A first search, of 84 runs, also had the simulator hand back one call in twenty where calls need sockets, up to 3 s late. Two of its runs failed 3 and 22 orders at their deadline.
Both had a hot bin, and two or four sockets for each system. Without those hand-backs the same seeds failed none, and their slowest orders took 27.3 and 29.3 s.
In one more of its runs, with two sockets and slow systems, a quiet hospital met one 429.

The simulator has no MLLP connector, and none of this was played between real processes.
The reason that a hung formulary's orders gave was [N142](bugs/N142-probe-at-its-deadline.md).
