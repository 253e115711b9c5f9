# A shim for batches, and for thousands of instances

## The problem

The four shims took 62 µs of CPU an order at 15,000/s. Their part of the path's budget is 15. In a profile, 31% was system calls, 11% allocation and 8% Go's scheduler.
A goroutine read each reply, made four objects of it, and woke the loop. Each vote was copied five times. A shim knew of one system, and each heartbeat repeated its epoch.

## The design

- **Votes stay in their runs.** The tally walks five slices side by side. A run is copied only if no other replica's run has the same bytes, and a late one not at all.
- **A reply is packed into its report as it comes,** and its id into a list beside that. The whole form is made from the two only for a resend, the journal or an unplaced reply.
- **The loop reads `lines` sockets itself,** behind one epoll descriptor, with borrowed buffers. [polling](polling.md) had judged such a parser not worth its code. It took 85 lines.
  HTTP and MLLP keep a goroutine for each connection, and the connectors' interface did not change. A connection may bring only 64 odd lines a turn, so that its garbage delays no other.
- **While a report follows every beat, the outside sockets rest** until the next. A reply could not have left sooner.
- **An instance is stirred, watched or at rest.** A turn visits the first kind, and a heartbeat the second. `Verify` checks that one which waits for anything is watched.
- **Trouble is shared out.** Hung instances have equal shares of the old sockets and of the questions' sockets. A shim dials at most 256 times a heartbeat. With over 16 instances down, each waits half as long as it has been down, up to 5 s.
- **A table that leaves the file gets no more calls,** even before the cells are told. To wait for them would spare a pause, but its address may be another controller's by then.

At most once is as it was: a counter that moves before the write, and an epoch that ends with its connection. The simulator caught a planted batch that is written twice at seed 4, and the seven earlier planted bugs of the shim.

## What each change gains

These are the four shims' µs an order, in three rounds on a 32-core machine that ran nothing else, with `--skew 1`. That build's cell could not serve 25,000/s, so that column is by the orders offered.
It served 11,000 to 24,000, and the host stole up to 14 cores in two rounds. Only the first round of the new builds, and the last of the old, served over 21,600.

| | 3,000/s | 25,000/s offered | Added p99 at 3,000/s, ms |
| --- | --- | --- | --- |
| Before | 380, 373, 350 | 44, 47, 46 | 31.9, 21.6, 18.7 |
| Runs, packed reports, the loop's own reads and the beat. These were not measured apart. | 327, 327, 350 | 38, 38, 36 | 18.1, 56.7, 35.8 |
| And the sockets rest | 297, 313, 267 | 32, 30, 34 | 18.2, 29.3, 17.2 |

The three worst waits of the new builds had 0.8 to 2.9 cores stolen. **Both targets are missed:** the shims take about 33 µs and not 15, and at 3,000/s they take 0.8 of what they did and not 0.6. They were not measured at 50,000/s.

The core is not the cause. `BenchmarkACall` takes a call from five votes to a committed report in 0.5 µs, with no allocation of its own. At 3,000/s half of a shim's time is in system calls, and 8% in `Flush`.
Each entry costs five reads and each beat a read and a write, whatever they hold. So the register's shim, with a tenth of the calls, costs 0.8 of the cabinet's at 15,000/s. What would help is fewer messages.
Each reply's fields are also checked here, only for the log, which is 5% of the time. The cell could send back its verdict instead.

## 6,100 cabinets

Three rounds in turn at 15,000/s over 6,100 hospitals, on a shared machine with a load of about 40. Every audit was clean.

| | One cabinet | 6,100 |
| --- | --- | --- |
| All nodes, µs an order | 325, 379, 332 | 379, 374, 353 |
| The cabinet's shim | 12, 15, 13 | 31, 31, 29 |
| The cabinet's stand-in | 16, 21, 17 | 109, 118, 106 |
| Added p99, ms | 132, 28, 45 | 219, 76, 84 |
| The idle nodes, ms a second, in one run | 383 | 357 |

The medians differ by 1.13 times, and the worst pair by 1.16. Each call now has its own write and read, about 17 µs, which will be a larger share once the rest is cheaper.
The stand-in opens and syncs a log for nearly each call. Those logs were in memory, and a real disk was not tried.

## What failed

- **Letting two of the five replicas not wake the shim.** Any quorum includes one that does, so it delayed no call. But the shims took 238 and 233 µs at 3,000/s, against 269 and 236 without it.
  The reads stay, and with votes in a random order it saved only 15% of the wake-ups. It also spoils the round trips by which a leader is chosen. It is in the history, as "Let two of a busy cell's replicas not wake its shim".
- **The first file of 6,100 instances took 76 s to load.** The TOML decoder reads the whole text again for each key that it reports as unknown, and we had asked it for those only to learn their lines. One walk now finds them, and a load took 0.7 s.
- **Two scenarios of the simulator failed by chance.** A dead replica's last heartbeat reached a shim that had just been wiped, which then rightly fenced the cell. They now wait 100 ms first, as three like them already did.

## The stand-ins

They now collect garbage as lazily as the nodes. In one run each at 130,000/s on the shared machine, `GOGC=400` took them from 15.2 to 13.6 µs. The same tenth off the quiet machine's 22 to 24 would still not be under 20. That was not measured.
