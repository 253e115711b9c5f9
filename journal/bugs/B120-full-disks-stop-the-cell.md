# B120. Full disks stopped the whole cell

**Found** by an independent stress test. Five equal disks filled together, three replicas ended within 0.4 s, and reads got no answer. Nothing had warned.

**Cause.** Nothing measured a disk. And refusing orders would not have been enough: an idle cell's log and Pebble's logs go on growing, to 36 and over 100 MiB, before they are used again.

| Question | Options | Chosen |
| --- | --- | --- |
| Who refuses? | Each replica at its door, which can't tell a resend from a new order and misses overrides. Or the engine. | The engine. Heartbeats say who has room, and the leader puts the count's verdict in each tick. |
| Whose room counts? | All that are not known to be full, or only trusted replicas that are heard. | The latter. With two machines down, one full disk is the cell's last. |
| When is a disk full? | A share of its size, as 5%, would stop a cell with 50 GB free on a shared disk. A fixed 1 GiB would stop one on a small disk at once. | Under 1 GiB or a quarter of the disk, whichever is less, plus Pebble's tables, which a purge writes twice. |
| What of the files that grow in an idle cell? | Purge them once full. That frees room, so the cell would open and shut. Or size them by the disk. | By the disk: a sixteenth for the log, and a sixty-fourth for Pebble's memory. From 8 GiB up nothing changes. |
| What if something else fills the disk between two readings? | A ballast file that a person deletes, as CockroachDB has. Writes that wait for room, which hangs a stop. Or a file with no name, given up a MiB at a time to each write that meets `ENOSPC`. | The last, of up to 64 MiB. It needs no cleaning up, and no copy of a disk has it. A failed sync is still fatal. |

**Measured** on five real replicas, each on its own tmpfs.

| Disks | Load | Warning | First 429 | While full | After room was made |
| --- | --- | --- | --- | --- | --- |
| 48 MiB, filled by orders | 2,000 a second | 29 s | 40 s | Reads and cancellations got 200 for 20 s | Served in 0.24 s |
| 600 MiB, all five filled to the last byte by `cat` | 3,000 a second | | At the next probe | The same. No replica ended, and 2 MiB of the reserve went. | 0.46 s |

**What is left.** Reads and commands still write the trail, so a cell that stays full long enough does run out. A full replica in a cell that serves goes on until it has.
Either then stops, and its unit starts it again. `balance` leaves a full cell out, but a `move` into one is not refused.
