# Slow disks

One slow disk delays nobody, because three others can commit without it. This page is about the case in which the cell can't do
without a slow disk. It should then be slow. It used to stop.

## What we saw

We sent 23 orders a second, the hospitals' mean, to real processes on one machine, and added 1.5 s to syncs for 40 s. About 980
orders were due in that time. The log's syncs were delayed with
`strace -f -p PID -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=1500000`. The checkpoints' were delayed by a sleep
compiled into the store, since `strace` slows every system call and would hide a small cost. Every run passed its audit, and no order
failed in any, before or after. The machine was very busy, so compare only the runs that were made side by side.

| slow syncs | build | acknowledged in the 40 s | longest pause, s | p99 of the whole wait, s |
| --- | --- | --: | --: | --: |
| all disks | 6033e26 | 0 | 40 | 40 |
| | now | 746 | 3.1 | 13 |
| one zone, and a third replica killed | 6033e26 | 0 | 40 | 40 |
| | now | 754 | 3.2 | 13 |
| the same, where the one killed was the leader | now | 784 | 18 | 32 |
| all disks, and the leader killed after 5 s | now | 844 | 11 | 19 |
| checkpoints only | 6033e26 | 583 | 17 | 21 |
| | now, the worst of three | 977 | 1.0 | 0.59 |
| none, beside those | now | 978 | 0.9 | 0.59 |

With slow checkpoints the added wait at p99 was 103 to 112 ms, and 110 ms in the calm run beside them. With slow logs an order
takes about 12 s. It needs four commits, and each waits for the sync under way and then for its own.

## Four causes

**Each checkpoint had a sync of its own.** One is taken every second, and a replica stopped applying once eight were waiting.

| Option | Verdict |
| --- | --- |
| Take them less often. | It only moves the limit, and lengthens every restart. |
| Skip one while the disk is busy. | Replicas compare digests at the same entries, so all must take the same ones. |
| Merge their layers in the engine's memory. | Scans read those layers on other goroutines, so each merge would be a copy. |
| **Keep the layers, and write all that wait in one batch.** | Chosen: `replica/unwritten.go`. |

A replica now stops applying only when 128 MiB are unwritten. Each checkpoint counts for at least 512 KiB, because a read looks through all of them.

**A replica that had applied no tick for 1.2 s sent its clients away**, and dropped the shims' replies too. That rule is for a replica that is
cut off. Heartbeats now say how long syncs take, and the limit grows by twice the third quickest of those times, at first up to 11.2 s in all, and [now without a limit](bugs/A15-very-slow-disks.md). A replica
that hears no majority gets no more time than before. We first allowed for one sync, which is too little when the first slow one holds no tick.

**The cell's lag counted as a system's silence.** Timeouts are counted in ticks, and with a lag of 3 s, 30 ticks lay between a call and its reply.

| Option | Verdict |
| --- | --- |
| Add no tick until the last is committed. | Orders would be dated seconds too early, and checkpoints would come too seldom. |
| Put into each tick how many the cell has applied. | That number jumps by 15 at once, just as the calls leave. |
| Count no tick at all while the cell is slow. | A reply that is really lost would never be settled. |
| **Mark a tick as lagging, unless the last one that counted has been applied and the systems have had time to reply.** | Chosen: `replica/lag.go`. |

A lagging tick moves the time, so deadlines and doses are as before. The price is that on such disks a tick counts only every 3 or 4 s, so
one lost reply takes up to two minutes to be settled. A system that goes wholly silent is still found in 3 s, by its shim's own clock.

**Elections never ended.** Nobody hears of a candidate until it has synced, so all stood at once, and each gave up before its votes came.
A candidate's turn and its patience are now at least four syncs long. If the disks slow down just as the leader dies, the first rounds are still lost.

## A pause of the whole cell

A scenario that pauses all five replicas found the same blame by another road. The shims hear no majority, so they let go of their epochs,
and report which calls they have forwarded. On waking, the leader saw epochs that nobody held and closed them first. That put up to 11 calls in doubt,
and a healthy formulary on probation. A replica that has just stalled now gives a shim that it can hear a second to report. Also, only the first
close of an epoch counts, and a late order names a system only if that system is on probation or was never reached.

## How it is tested

The simulator's storms include disks that turn slow and stay so: any number of them, in the log, the checkpoints or both. One run in twelve has no
other fault. It demands that tasks keep ending, that none fails, and that no call is in doubt, no epoch is closed and no system is on probation. Its deadline
is an hour, since orders that conflict take their turns at 3 s or more each. The scenarios in `sim/slowdisks_test.go` keep the usual deadline.

## What is left

- At 1,000 orders a second with every sync slow, about 330 a second were acknowledged and the rest got 429. None failed. A replica lets only 512 requests
  wait for their entry once its queue has stood for a while.
- A shim whose reports are not committed sends them to another replica every 250 ms, so a slow log holds each reply up to five times. Copies change nothing.
- A client gets 503 every time if a commit outlasts its wait by over 2 s. Its order is still admitted.
- Slow checkpoints have not been timed at 3,000 orders a second on a quiet machine.
