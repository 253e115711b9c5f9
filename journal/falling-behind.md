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
