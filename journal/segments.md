# Records in segments, snapshots in rounds, and memory

**Problem.** On an aged store, Pebble's compactions cost about as much as the engine. Records are most of the bytes. They never
change and they expire in order, so there is nothing in them to compact. A wiped replica could not catch up with a busy cell, and
a replica's memory was large and kept rising.

All figures here come from a 32-core machine with a load average of 70 to 170, with the data in memory (`/dev/shm`), one run each.
So CPU times are two or three times a quiet machine's, only their ratios mean much, and no wait was measured.

## Where records go

[The archive](archive.md) has since replaced these segments.

The engine still sets and deletes one key for each slot. Beneath its `Disk`, the store compresses every 16 records into a
**block**, and appends the blocks to **segments** of 16 MiB. Pebble keeps each block's address and checksum, the block that is not
yet full, and a catalog of the segments. These change in the checkpoint's own batch, after the segment is synced.

| Trouble | What happens |
| --- | --- |
| A torn tail, or a segment that no checkpoint names | No address points there. It is written over or removed. |
| A missing, shortened or older segment | It disagrees with the catalog, so the disk is set aside at the start. |
| Other bytes than were written | The read fails its checksum, and the replica stops and sets its disk aside. Both ends of a snapshot also check each segment and table. |

Expiry is unchanged. The engine reads each record as it expires, raises the date before which a resend is refused, and prunes the
index and the histories. A segment goes when its last record has, and no scan can still read it. A segment that has begun to expire
takes no more records, so even a quiet cell drops a record's bytes within twice the retention.

We ran 4 million orders of 350,000 patients through one engine and its store, with a checkpoint every 15,000 orders and no expiry.

| Store | off the loop, µs an order | bytes written an order | disk, MiB | read by name, µs | read by slot, µs | scan, µs a record |
| --- | --- | --- | --- | --- | --- | --- |
| All in Pebble | 46.8 | 2,428 | 812 | 45.7 | 19 to 22 | 1.1 |
| **Segments** | 17.0 | 820 | 763 | 45.0 | 23 to 24 | 1.0 |
| The same, with the saved state compressed and Pebble's tables in memory halved | 23.0 | 1,001 | 681 | 47.0 | 19 to 24 | 1.2 |

The loop took 55 to 59 µs in all three. Moves and exports scan, a client reads by name, and the trail reads by slot. The halved
tables were dropped. The saved state, which has every task in flight, was 103 bytes an order before compression. That did not justify
a file of its own, which would cost each checkpoint two more syncs.

These were rejected by argument:

- *An index of blocks in memory, or in each segment.* It needs loading and recovery of its own, and an older copy of a segment would agree with itself.
- *A key in Pebble for each record.* That is 16 times as many keys to compact.
- *Expiring a whole segment in one step.* The engine would have to know about files, and the loop would stop to prune 100,000 keys.

**A move used to rewrite a record** whose id had been used again. It now sets a small key beside the record. Expiry looks for that
key, which the filter of absent keys answers from memory, and a page of a move finds such keys with one seek. The store refuses a
changed record, and so do the disks of the simulator and of the engine's tests.

## Reading ahead: built and removed

Reading histories took 12% of the loop in that run. So we had a goroutine read each task's history at its admission, and keep the
value until the next checkpoint. It is 3fe2c3d, and 34719b6 removed it.

| 3 million orders, µs an order | the loop | of which, reading | off the loop |
| --- | --- | --- | --- |
| **The loop reads** | 57.2 | 6.8 | 18.0 |
| Read ahead | 53.4 | 2.4 | 25.5 |

It spent twice what it saved the loop, and took 100 lines. So the loop still reads the disk. Try it again where the store is much
larger than the machine's memory, which we did not measure.

## Snapshots in rounds

A snapshot is of use only if the log still reaches back to its checkpoint. The checkpoint used to be chosen first, so the log had to
last for the whole transfer. Segments and Pebble's tables never change, so they now go first, in rounds that each send what is new.
The checkpoint is chosen once a round is under 32 MiB. The leader still sends it, at 64 MiB/s, and the receiver syncs after each MiB.

We ran the row `wiped-busy` at a small scale: 450,000 orders stored and 1,000 more a second, with the kept log, segments, tables and
last round at a sixteenth of their size, and a pace of 3 MiB/s.

| | the wiped replica |
| --- | --- |
| The checkpoint first | took four snapshots of 35 to 43 s, each too late, and had not caught up when we stopped it after 150 s |
| **Rounds** | took one snapshot, and was back after 61 s, with no order failed |

Rounds send more, because tables are compacted meanwhile. To keep more log instead would take 600 MiB of memory at 15,000 orders/s.
A snapshot from a follower was not tried.

## Memory

After five minutes of the soak a replica had 490 MiB: 345 of Go's heap, of which about 55 were live, 64 of Pebble's tables in memory,
36 of its cache and 31 of the program itself, which all the processes share and each is charged for.

- **The room for garbage** was four times the live heap, half of which is the kept log. It is now two seconds' worth of garbage,
  between one and four times the live heap. So a replica at the peak collects about every 2 s, in place of every 4 to 5.
  What that does to the wait, and to capacity, is still to be measured. `GOGC=400 GOMEMLIMIT=640MiB` gives a replica the old behaviour.
- **The entry decoder kept old entries.** It uses its commands again, and those beyond the latest entry's still pointed into earlier,
  longer entries. Each new longest entry stayed, and counted five times. After one backlog a replica's live heap stayed at 76 MiB for
  six minutes, where it had been 50 to 60.
- **Pebble's cache** crept upward too, from 28 to 76 MiB of C's heap in five minutes, as records passed through it to be expired. Without
  them, and at half the rate, it stayed under 10.

With all three changed, ten minutes of the soak at 1,500 orders/s had a live heap of about 50 MiB throughout. A replica grew for four
minutes, as Pebble's tables in memory filled, and then stayed at 233 to 245 MiB but for one backlog. Thirty seconds of the peak took
1,177 MiB in all the replicas and shims, so **the target of 1 GiB is missed**. About 250 MiB of that is the one program, counted nine times.

The kept log keeps its size. It is only eight seconds of the peak, and a replica that is away for longer needs a whole snapshot.
