# Why five machines fall behind

## The question

[The last runs on five machines](five-machines.md) had cores idle, and yet fell behind for 19 to 48 s. We never found out why. This build has not run there at all.
One machine can't answer, since there a commit takes 5 ms and not 30, and the kernel gives any thread any idle core.

1. What does this build serve on five 8-core machines within a p99 of about 100 ms, and what happens at 130,000 a second?
2. Where does each machine's time go, and why are the slowest orders slowest?
3. Why does it stay behind after a fault? Does a zone's power loss under load lose anything?

The smallest cluster that answers them is the five, one more for the stand-ins and one for the driver.

## How it was run

Seven virtual 8-core machines, three times. The product had three cells, 6,100 hospitals and cabinets, `--skew 1`, TLS, syncs, and the settings of `bench national`. `load` resends every 429, here for up to 12 s.
Waits are added waits, in ms, of one order in 50. Each line is one run. In the first two clusters, a patch made each replica print its controller, cost and engine ten times a second.

**These hosts were starved, and far slower than the last ones.** They stole up to 4.8 of a machine's 8 cores, and which machine changed by the minute. To replace three of them did not help for long.
An engine took 31 µs an order. The network is a tunnel that takes half a core of each machine, and a round trip is 1 or 2 ms.

| The first cluster, before any change | Served/s | p50, p99 | Cores stolen: the worst of the five |
| --- | --: | --- | --: |
| The skeleton at 130,000 | 78% of it | 1,813; 4,672 | 4.3 |
| The skeleton at 45,000 | all | 56; 240 | 4.3 |
| 15,000 | all | 133; 294 | 4.8 |
| 45,000, twice | all | 169; 414 and 184; 320 | 1.4 and 2.3 |
| 45,000 with `GOMAXPROCS=3` | all | 173; 366 | 1.4 |
| 60,000 | 35,000 | 5,573; infinite | 4.0 |
| 80,000 | 45,000 | No verdict: the driver's machine had 4.1 stolen, and it sent 10 s late. | 2.5 |

## Why a cell stayed behind

### 1. The controller watched the wrong engine

A commit needs three disks. A call or an answer needs three *engines*. The controller timed only its own commits, so it saw nothing wrong while the queue stood at the third engine. This is one cell of the run at 60,000.

| Second | 2 | 6 | 10 | 12 |
| --- | --: | --: | --: | --: |
| The leader's mean commit, ms | 88 | 32 | 44 | 66 |
| Its window | 1,713 | 3,695 | 3,695 | 1,831 |
| The third engine's backlog, ms | 100 | 488 | 1,025 | 1,421 |
| Orders in flight, where 8,000 is normal | 27,000 | 34,000 | 60,000 | 68,000 |

It refused nothing until the cell was full. And a backlog feeds itself, since checkpoints, ticks and lanes all cost by the orders in flight. A zone's loss makes this likelier: the slowest of the three that are left is then the third.

The simulator shows it with three slow followers, whose engines can do 2,900 orders a second. They were offered 6,000 for 6 s, and then 2,000. The other column is the cell of `jitter_test.go` in an overload, which must not get worse.

| Option | Served/s | The slowest order 4 s after, ms | With jitter, served/s |
| --- | --: | --: | --: |
| Before | 800, and no refusal | 8,793, and rising | 9,200 to 11,000 |
| An order keeps its place in the window until three have applied it, and the window goes by that time | 2,000 | 863 | **3,800 to 6,100** |
| The window as before. As many again may wait for the others, and a wait of over 40 ms in an overload halves it. | 2,000 | 1,051 | 8,100 to 10,100 |
| **The same at 100 ms, and the beat stretches by that wait too** | 2,900 | 640 | 8,400 to 11,100 |

The last line's two changes were not measured apart. That version then failed the test of ten times the capacity: a leader that has just waited for the others finds its own commit quick, and its window grew from 248 to 601.
So a window no longer grows after a late confirmation. A gate on the backlog's age, with no second window, was not built. At a commit of 2 ms even the least window lets thousands in before it shuts.

On five machines, 60,000 a second then recovered by itself. Two cells began overloaded, on hosts with 3 to 4.5 cores stolen, and from the 10th second no p99 was over 440. That was another cluster, so it is no close comparison.

### 2. A replica whose engine trailed looked well

Followers that were 0.4 to 3 s behind had an ordinary cost. So clients spilled over to them in an overload, and one was handed the lead and gave it up 2 s later. A replica's cost now includes how long its engine has been behind three others, once that is over 100 ms.
That is the measure which a leader already kept of itself, so it is no new mechanism.

### 3. After a zone's loss, all cells led on one machine

Turns to campaign went by id, and cells that share machines have their ids in the same order. At 45,000 a second, all three cells led for 5 s on one machine, which also had the three standbys that had taken over.
Its engines were 91% busy, and the other machines' 50%. It refused orders, and the p99 was 1.6 to 4.4 s for 7 s. The preferred replica now has the first turn.

### 4. The stand-in ran out of files

In the same run the zone's shims came back while their old connections were still open at the cabinets' stand-in. It had no file left for a log, and ended, so orders failed from then on. It now closes a connection that would take a log's file.

### Wrong guesses

- That a busy leader looks slow, and so hands over. In the traced runs every hand-over for cost left a machine with 3 or more cores stolen. So the burden is still not told in the heartbeat.
- That fewer threads would help. `GOMAXPROCS=3` changed nothing that we could see.

## With those changes

This is dc0745a1 with the compiler's profile, on the third cluster, in the order of the runs. Two of its machines were replaced along the way. **Both targets are missed, and no rate had a p99 of 100.** The best second of any run had 117.

| Run | Served | p50, p99 | Cores stolen: the worst of the five | Audit |
| --- | --- | --- | --: | --- |
| 45,000 for 60 s, with a power loss | 79% | 553; infinite | 3.0, from two of the three that were left | No verdict |
| The same again | 59%, and 205 failed | 4,959; infinite | 4.6, from one of the three | Clean |
| **130,000 for 60 s** | 40,000 a second for 18 s, **and then none** | infinite | 3.9, from two | Not run |
| The skeleton at 130,000, for 15 s | all | 73; 190 | 3.2 | |
| 45,000 for 60 s | 99.8% | 142; 3,643 | 1.8, and 4 for 10 s | Not run |
| 12,000 for 20 s | all | 201; 641 | 5.6 | Not run |
| 25,000 for 60 s, with a power loss | 99.8%, and none failed | 213; 3,860 | 3 to 4 | Clean |

Up to the first line, our script ended the driver 2 or 3 s early. So that line's history lacks the last orders, and its audit reported calls that no client had sent. The script was mended for the rest.

- **At 130,000 the driver gives way.** The Go client had a goroutine for each refused order. With hundreds of thousands of those it sent 12 s late at the median, by when an order is too old. So this run does not show what the cells would serve.
- **At 45,000** each second's p99 was 127 to 420, but for 19 s that began when 4 cores were stolen from the formulary's shim's machine. It then recovered by itself.
- **The power losses** cut off a zone of two machines, dropped its unsynced writes, and started it 16 s later. Nothing acknowledged was lost. At 25,000 the seconds' p99 was 150 to 430 before, 850 to 5,700 while the zone was down, and infinite in four seconds of its return. The two returned replicas whose logs we read served after 7 and 15 s.
- **In the second line almost nothing was served for 26 s.** The starved machine's engines were far behind when the zone went, and took up to 12 s to catch up. By then the driver had 400,000 orders waiting, and sent nothing for 10 s. We did not show that this explains the last seconds.
- **Kills** ran only in the second cluster, at 45,000. A leader's was followed by another in 0.1 s, and the p99 went from 270 to 370 and on upwards, as a second machine was starved.
  A cabinet shim's cost a p99 of 2,053 and some 429s. Its cell's engine was 80% busy before, and had a backlog of 0.3 s from taking over 2,000 instances' calls.

## Where the time goes

This is the run of 45,000 a second. The least that a step could take is five hops and a sync, or about 7 ms here. The skeleton took 14.

| An order's step, ms | p10 | p50 | p90 | p99 | The slowest 1%'s mean |
| --- | --: | --: | --: | --: | --: |
| Sent, to the formulary's call | 29 | 42 | 831 | 3,129 | 4,603 |
| Its reply, to the cabinet's call | 25 | 41 | 311 | 1,027 | 104 |
| Its reply, to billing's call | 22 | 34 | 93 | 271 | 78 |
| Its reply, to the answer | 11 | 22 | 100 | 265 | 152 |

The first and last rows include the offset of two machines' clocks. The slowest were refused, and waited in the client to be sent again.

| Cores of 8 | 1 | 2 | 3 | 4 | 5 |
| --- | --: | --: | --: | --: | --: |
| Computing | 2.5 | 2.3 | 2.3 | 2.4 | 2.8 |
| In the kernel, mostly to send, receive and sync | 2.1 | 2.1 | 1.9 | 2.1 | 2.4 |
| Of those two, the tunnel | 0.5 | 0.6 | 0.5 | 0.6 | 0.7 |
| Idle, with a disk at work | 0.5 | 0.3 | 0.5 | 0.4 | 0.4 |
| Idle | 2.4 | 1.3 | 3.0 | 2.2 | 1.6 |
| Stolen | 0.3 | 1.8 | 0.2 | 0.8 | 0.6 |
| Our threads that are ready and have no core | 2.1 | 4.3 | 0.9 | 2.8 | 4.2 |
| Sent, MB/s | 55 | 31 | 55 | 36 | 46 |
| Written, MB/s; the disk is busy, % | 62; 74 | 54; 80 | 66; 66 | 59; 68 | 54; 77 |

A follower took 56 µs an order and a leader 87, and all nodes 370.

## On one machine

These are 2eed76ca and 35c1d7a8, which adds the changes above, in turn on 32 quiet cores with `--skew 1`. The two overloads ran side by side, at `--rate 20000 --duration 3s`, which is below a cell's capacity there.

| Row | Figure | Before | After |
| --- | --- | --- | --- |
| `overload` | Served, % of that rate; normal after, s | 130, 152, 163; 1, 2, 1 | 155, 157, 156; 1, 1, 1 |
| `overload-10` | The same | 123, 139, 155; 2, 1, 1 | 161, 157, 141; 1, 1, 1 |
| `national-shim --cabinets 6100 --rate 55000 --retention 4s --duration 4s` | The longest wait grew by, ms | 252 | **1,131, 1,121** |
| | Normal after, s | never | 4, never |

No order failed. Three runs of the last row met a time limit of ours, and the figures of `national-leader` were cut from the output.

### Did the shim's row get worse?

To take over 2,000 instances stalls every engine, which might now halve the window. So the row ran again, three times for each build, without the compiler's profile.
**At 35,000 a second it is no worse. At 55,000 the question is still open.** The controller was left as it is.

| Rate | Figure | 2eed76ca | After |
| --- | --- | --- | --- |
| 55,000, against 35c1d7a8 | Cores stolen | 6.4, 6.3 | 5.9, 6.3, 4.1 |
| | Orders that met a 429 *before* the kill, of 220,000 | 51,254; 129,973 | 103,864; 27,540; 4 |
| | Served/s | 46,020; 38,700 | 45,778; 52,606; 53,605 |
| | Failed | 4, 11 | 1, 11, 0 |
| 35,000, against 5ed68dbe | Cores stolen | 1.9, 2.5 | 0.7, 0.6 |
| | The longest wait grew by, ms | 325, 384 | 340, 317 |
| | 429s; failed | 0; 0 | 0; 0 |
| | Normal after, s | 3, 3 | 2, 2 |

- At 55,000 the host was starved, and both builds were overloaded before the kill, so no run has a longest wait. The one that was nearly calm before it then refused 18,702 orders. That fits the suspicion, but the older build had no such run.
- At 35,000 **both builds miss the target of 300 ms**. The older had more stolen, which may hide a small loss. 5ed68dbe also has other later changes.
- Three runs met a time limit of ours and have no figures: the older build's first at each rate, and the newer's first at 35,000. `national-leader` was not run.

## A refused order needs no goroutine

A feed's refused task now rests in two places: its feed's alarms, which are one tree and one goroutine, and the budget's queue, which calls back. So does a new task that waits behind overdue ones.
`retry` decides the pause and the turn for a feed and a caller alike, and never waits. A round's first flight is not used again, since a stream may still answer it.

These are 100,000 tasks that a fake replica in the same process always refuses, in turn on a busy machine. One of the three runs before met a limit of 60 s.

| | Before | After |
| --- | --: | --: |
| Goroutines | 100,016 | 18 |
| Heap and stack for each, bytes | 10,400 | 1,280 |
| CPU to refuse them all, s | 4.1, 6.5 | 2.5, 3.8, 3.8 |
| CPU of one collection, ms | 570; 1,089 | 377, 358, 444 |

The driver has not been run at 130,000 a second with it. A task that is redirected, or answered as pending, still gets a goroutine.

## What stands in the way

- **Each process must do less.** In the traced runs an engine was 57 to 80% busy at 15,000 a second, so three cells end near 60,000.
- **A shim on a starved machine slows every order that needs it, while its standby idles.** At 12,000 the steps through that machine took 82 to 136 ms at the median, and the others 20. A lead moves away from such a machine, and a shim's work does not.
- **The two slowest engines may trail without bound,** and a zone's loss then waits for one of them. To pace the cell by all five would make each slow machine everyone's.
- The controller still does not see a queue at a shim.
