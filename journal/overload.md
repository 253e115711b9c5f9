# One way to refuse

## The problem

Overload was handled by fourteen mechanisms, each added for one failure. Five places could refuse one `PUT`, and the 429 did not say which had.
A cell that was offered ten times its capacity could still collapse, and a token's HTTP/2 pings were charged to nobody.

| | Mechanism | Refused a `PUT` | Now |
| --- | --- | --- | --- |
| 1 | A token's memory at the port, checked before a large body and before the replica | yes | Kept, as `token_full`. It bounds memory. |
| 2 | The count of requests that the loop had not seen | yes | The quota. |
| 3 | The count of orders on their way into the log | yes | The quota. |
| 4 | Its lower limit, with two timers and two thresholds | | The controller. |
| 5, 6 | The counts of reads and of commands on their way into the log | | The quota. |
| 7 | The count of requests that wait for their order to end | with 3 | Deleted, since 1 bounds them. |
| 8 | The engine's limits on a cell, a lane and deferral | yes | Kept, as `cell_full`, `lane_full` and `deferred_full`. All replicas must agree on them. |
| 9 | A look at two of those before the log | yes | Kept, with the same causes. |
| 10 | The limits on scans, and on reads that wait for an order | | Kept. |
| 11 | The throttle on connections that were refused | | It charges frames too, and tokens take turns. |
| 12 | The turnstile for a token's reads and mistakes | | Kept. |
| 13, 14 | The client's turns for resends, and its budget for hedges | | One budget. |

## What there is now

- **The controller** is `internal/core/replica/admission.go`. New orders wait at their replica, and only a *window* of them is on its way into the log.
  The window halves when a commit takes over 100 ms, beyond what disks and network explain, and otherwise grows. Replies, reads and commands pass it.
  If the least wait for the window is over 100 ms in four intervals running, and is not falling, the queue is cut to what would clear in 100 ms.
- **The quota** is `internal/node/replicad/quota.go`. It shares that queue among hospitals, before a request reaches the loop.
- **The budget** is `once/onceclient/budget.go`. A resend that gets through earns back two.
- **The throttle** is `internal/node/gate/throttle.go`, and `internal/front/server/frames.go` prices HTTP/2 frames for it. The prices are estimates.

## Options for the controller

The only machine at hand had three to five times as much work as cores, so these are from the simulator. Applying the log took 0.8 µs a byte, which gives a
capacity of about 3,000 orders/s. Each figure is from one run, and is the orders served a second once the overload had lasted a few seconds.

| Option | 2 times capacity | 10 times |
| --- | --- | --- |
| CoDel on the time to commit, which shortens the queue after four late intervals | 0 to 440 | under 100 |
| The same after two intervals, with a deeper cut | about 3,000 | 0 |
| That with entries of at most 64 KiB | about 3,000 | 0 |
| A window, whose floor went by an estimate of the network that is 60 s while unknown | 3,032 | 289 |
| A window that grows by an eighth, and CoDel on the wait for it | 3,031 | 2,889 |
| The same, once commit notices could wait for the next message | 2,407 | 2,813 |
| **The same, but a loop with long turns sends its notices at once, and takes its stalls off the network's time** | 3,013 | 3,261 |

A figure can pass 3,000 because orders from the second before end within it. The runs on real processes, below, were made before the last two lines.

To refuse is not enough. A queue that rides out an election holds seconds of a small cell's work, and fills before any delay can be measured.
If it all enters the log, one turn of the loop outlasts the election timeout, and replicas give up their clients. So orders must be able to wait without being proposed.

CoDel's 5 ms was not tried. The wait for the window is at least a commit whenever the window is full, and a calm commit takes 2 to 6 ms.

**Wrong guesses.**

- That a sync's time is the disk's. A busy loop notices its end late, so the first controller took overload for a slow disk, and did nothing.
- That clients cause the collapse. In a profile, three quarters of the time spent on replies went on late ones: the shims [had a storm of their own](bugs.md#found-by-overloading-a-small-cell).

## Real processes

The replicas and shims had four cores of that busy machine, and each figure is from one run. Capacity there was unsteady, and below the rates that stand for it here.

| Row | | Before | After |
| --- | --- | --- | --- |
| `overload-10 --rate 2000` | served, % of that rate | 46 | 94 |
| | served a second from 6 to 20 s after it | under 50 | 1,200 to 2,700, with a median added wait of 0.6 to 2 s |
| `storm --rate 2500` | served, % of that rate | 39 | 60 |
| | orders never served | 4,697 | 3,997 |

Neither build became normal again in either row. The throttle lets each replica spend a tenth of the cores on refusals, so five on one machine may take half.
With the new build, `kill-leader`, `silent-leader`, `late-leader` and `slow-disks` each ran once with no 429. An earlier `kill-leader`, with the faulty floor and a
least window of 64, had 13,257.

## A flood of pings

`unidose-lab bench ping-flood` ran with the replicas and shims on two cores of that busy machine, once for each line. The figures are the honest orders' added p99.

| | Calm, ms | From 2 s into the flood, ms |
| --- | --- | --- |
| Before | 215 | 10,060 |
| Frames are charged once a token has been seen | 153 | 761 |
| **They are charged from the first** | 168 | 215 |

Counted from the flood's start the last is 3.1 times calm, which **misses** the target of 2. The likely cause is its 600 TLS handshakes, which come before any token.

## What is left

- The product grew by about 170 lines. The window and the price of frames are new, and outweigh what was deleted.
- On an idle machine, twice the capacity was normal again within 2 s, but ten times took 15, 3 and 2 s. A ping flood cost the others 4.4 to 7.0 times their calm p99.
  [The runs](runs/one-machine.md) have the rest. `storm` and `slow-storm` were not run there, and the window's own effect on capacity was not measured.
- `chaos` at capacity failed in all three runs. With a fault every second the cell served 2,350 to 2,920 of the 5,000 orders a second that were offered, and the load gave up on its
  backlog. We first suspected the client's budget, but the backlog cleared at 6,500 to 9,400 a second once the faults ended. [Promises](checks.md#chaos-at-capacity) has the runs.
- An order is parsed before it is refused, so that a bad one gets its 400. A refused `PUT` still costs a whole HTTP request.
- When a queue is first cut, its oldest orders are refused whoever sent them.

## A window that jitter does not shrink

On five real machines, a cell refused a fifth of 80,000 orders a second with cores idle. A calm commit took 20 to 35 ms there, and one in a hundred took 70.
In an overload, any commit over 40 ms halved the window. So the window collapsed, the queue stood, and the overload kept itself going.

`jitter_test.go` simulates such commits, with an engine that can do 11,700 orders a second. It was offered 20,000 for 5 s, and then 8,500. Each figure is from one run.

| The window shrinks | With jitter: served in seconds 3 to 5 | Refused in each second after | With none: the slowest order of the second second after, ms |
| --- | --- | --- | --: |
| By half, at any late commit | 4,400; 4,800; 5,900 | 3,684; 1,071; 2,706 | 655 |
| By half at a commit over 100 ms, and in proportion after 100 ms of late ones | 6,600; 9,300; 8,200 | 935; 1,975; 0 | 969 |
| Only in proportion, after 100 ms of late ones | 8,100; 8,800; 9,100 | 493; 2,078; 0 | 893 |
| **By half, if the engine's backlog explains most of a late commit, or after 100 ms of commits that are all over 100 ms** | 7,900; 9,800; 8,800 | 459; 0; 0 | 673 |

A normal slowest order is about 610 ms. The middle two lines bear jitter by being slow to see a real queue, which then outlasts the overload. Only the engine's own backlog tells the two apart.
With jitter the cell still serves only three quarters of its engine's rate. **This has not been run on real machines.**

We also let a queue stand for longer while the window was still growing, for the sake of a cold start. It changed nothing in the simulator, and was dropped. The window still takes 17 commits to grow from 256 to 2,000.

On real processes, with priority over a machine's other work, each of these ran once with `--skew 1 --duration 3s`:

| Row | Served, % of that rate | p99 of the 2nd, 3rd and 4th second after, ms | Normal after, s |
| --- | --: | --- | --: |
| `overload --rate 34000` | 141 | 87, 129, 54 | **3** |
| `overload-10 --rate 36000` | 131 | 38, 93, 44 | 1 |

The first run had seconds at 154 and 815 ms before its overload, so its 129 may be the machine's. The second served only 25,000 in the overload's first second, and 58,000 from then on.

## A window that is ready for the lead

Each replica has its own window, and a follower's stayed at 256. So a new leader let in 256 orders for each commit, and an eighth more for each of the next. With commits of 35 ms that is 7,300 a second.
In two traced changes of leader at 22,000 a second, the backlog took 0.6 and 1.0 s to clear.

Every replica now keeps its window at what the whole cell gets through in a commit and 40 ms more (`replica/flow.go`). It reads that rate from its own engine, so no message carries it, and it serves whichever replica the clients turn to.
A window that has orders waiting, or was cut in the last 2 s, is left to the controller.

| Option | Result |
| --- | --- |
| None | In the simulator, at 20,000 a second with commits of 30 ms, 2,292 orders were short of their entry 300 ms after a new leader began. 600 are on their way at any time. |
| A fixed floor of 4,096 | The longest wait grew by half as much on real processes. But nothing then guards a small cell. |
| The leader's window, told in its heartbeat | Not built. It grows only on demand, so it has no room for what gathers during an election. |
| By the rate of admissions | 640 orders. **But ten times the capacity was then served at 251 a second, and not 3,000.** An admission is cheap, so five doors raised each other's windows. |
| **By the rate at which orders end** | 665 orders, and ten times the capacity is served in full. |

These are real processes with 6,100 hospitals and `--skew 1`, once each. **The window's gain on real processes, and a leader's death at 100,000 a second, were not measured:** the engines could not then carry that rate.

| Row | Machine | Result |
| --- | --- | --- |
| `overload --rate 28000 --duration 4s`, before this change | Quiet | It served 117% of that rate, and was normal 1 s after. |
| `overload-10 --rate 25000 --duration 3s`, with [errands](errands.md) too | Quiet | 129%, and normal 1 s after. |
| `national-leader --cells 1 --rate 8000` | Six shared cores | No 429, and the longest wait did not grow. |
| The same at 19,000 | The same | No 429. The longest wait grew by 174 ms. Its calm p99 was already 140 ms, so it was never normal. |
| The same at 34,000, which is beyond those cores | The same | It served 16,000 a second, and in a second run 3,000. That run found [N2400](bugs/N2400-a-refusal-searches-all-the-others.md). |
| `national-leader --rate 66000`, with errands too | The host stole 7 cores | It was overloaded before the fault, and served 51,000. |

### Why a busy leader's lead moves

This is from reading. A leader's cost is timed on its own loop, so its long turns count as slow syncs and round trips. Only a leader that was *handed* the lead can learn how much of that is the burden of leading, by watching its predecessor.
So the first leader, and one that follows a death, may each lose the lead once for being busy, and the burden is forgotten when the load falls.
In the four runs on six cores we logged every hand-over, and there was none. The run with 7 cores stolen had more terms than its one death explains, and had no such log.
A leader could tell its burden in its heartbeat, for a successor to begin its trial with. That was not built, since we had no run to show its gain.

### What still keeps a cell behind

- An order that has outlived the window gets a 422, which the stream's door counts as a mistake. Those are answered one at a time, at 3,000 a second at most, while they hold their places in the stream. Only a window of seconds, as in the benchmarks, lets a backlog grow that old.
- The client gives each refused order a goroutine and a turn in one queue. The driver then took 105 µs for each order that was served, and not 22.
