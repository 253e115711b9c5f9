# Backup and restore

**Problem.** There was no backup. An operator had to copy five live folders, and old disks with no witness served as if nothing had happened.

## What a backup holds

Replicas agree on keys, items and slots. They don't agree on files: each disk has its own hash key, blocks and segments, and Pebble compacts as it likes.

| Option | After a change of follower | A restore |
| --- | --- | --- |
| A snapshot's files, with only each file's new end | Everything again: 4.7 GB at 14 million orders. So too after that follower has taken a snapshot. | A copy |
| Chunks of those files, cut by their contents | The same, since records are compressed in blocks that differ | A copy |
| **Keys, items by slot, and the checkpoint** | Only the new slots | The files are built again, by the code that converts an old disk |

The third is also the smallest, at 115 bytes an order against the disk's 340: it has no index, and zstd sees 2 MB at a time and not 16 records.
The table is cut where a key's hash says so, and a piece is sent only if its SHA-256 is new. The follower still reads the whole table each time, which is mostly the trail and the parked orders.

Slots are used again after a restore, so "I have slots 1 to N" is true only within one history. Each manifest has its point in the log, and the replica says whether its own ancestry includes that.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who talks to the store? | The command. A replica only streams, so it has neither the key nor the credentials, and can't wait for a store. | The replica. It would save one hop. |
| What fences a restored cell? | `restore` writes the fence into the checkpoint, and ends the log's stretch there. | A flag beside the log, like the charter. The first leader might be an old disk with no flag, and would then carry the old history on. |
| The new stretch's nonce | It follows from the backup, so five machines that restore apart agree. The first leader draws a random one as always. | A random one, which would have to be carried between the machines. |
| Two backups at once | Names in order, and pruning only by one that sees no later name. A test plays every pair of stopping points. | A lock, which S3 lacks and a crash leaves behind. A time of grace, which rests on clocks. |
| How many are kept? | The newest, and the last of each history that was left. An older one has nothing that has not expired. | A number of them, which would keep expired records. |
| A cell that has forgotten, and serves | It is refused, unless it was unfenced since and is beyond the backup's position. So the backup is one more witness. | To trust that only a fenced cell has forgotten. Five old disks with no shim are not fenced. |
| The key | `keys/backup.key`, from `init` or the first backup. It is age's hybrid kind, since age now deprecates the other. That costs 1.6 kB an object. | Only the public half on the machine. A backup could then not read the last manifest, or verify. |
| The age in `status` | An act that is not listed sets one number in the engine. | A listed act each minute, kept for good. |
| The trail | One read for each backup, of the slots that it sends. | All slots each time: 10,080 lines a week for each record. |
| S3 | minio-go, with only the variables' credentials. With age, the binary grew from 58.0 to 63.6 MB. | gocloud.dev, which brings Amazon's SDK. We did not measure it. |

A backup has no private key unless `--with-keys` is given. Without the authority's key, `restore` makes a new authority. That locks the old machines out of the new ones, and costs each client a new `ca.pem`.

An old witness that returns after `unfence` fences the new cell again. We thought of writing off all that it saw before the time of the restore. But that would rest on its clock,
and an old cell that ran on after the logs were read is just what must not be missed.

## `unfence` reads its logs once

It parsed every line three times, and the second and third readings looked at each line on one goroutine. Now the first reading keeps 24 bytes of each line,
and follows the lanes' counts too. The later steps read again only the lines that could tell them something.

| 620,000 stored and 29,000 forgotten, one run each, at a load of 110 on 32 cores | Before | After |
| --- | --: | --: |
| The first reading, and the cell's attempts, which use many cores | 3.9 s | 5.9 s |
| Finding what is forgotten | 6.2 s | 1.6 s |
| The replay | 5.5 s | 6.6 s |
| The command's processor time | 22.3 s | 17.1 s |

To see that no check was lost, we ran each search both ways, on the chosen lines and on all. The signs and the tasks were the same in 2,130 logs, from the tests and 200 simulated seeds.
Each page of the replay is now also made while the cell takes the one before. That was an eighth of the replay in the profile, and we did not time it alone.

**It still follows the size of the cell and of the logs.** To skip old lines, it would have to believe a system's clock. To skip old records, it would miss a log that lacks them.
What could go with no loss is the listing of the attempts as JSON, four times over: the cell could send a sum of hashes for each run of positions. That is about a third of what grows with size. We did not build it.

## Runs

`unidose-lab bench restore --backup-url s3://backups` ran against SeaweedFS 4.18, at 3,000 orders a second, with all files in memory. The machine's 32 cores had a load of 90 to 150 from other work, which drifted.

| Stored at the loss | A backup each | Forgotten | `restore` | Serving after | p99 with no backup, and with | Audit of both lives |
| --: | --: | --: | --: | --: | --- | --- |
| 561,000, before the change to `unfence` | 10 s | 32,000 | 2.2 s | 30 s | 101 and 80 ms | Clean |
| 859,000 | 60 s | 180,000 | 2.5 s | 64 s | 27 and 72 ms | Clean |
| 708,000 | 60 s | 180,000 | 1.8 s | 50 s | 34 and 42 ms | Clean |

**These waits settle nothing.** The ratios are 0.79, 2.66 and 1.22, against a target of 1.1. In the second run the median doubled too, though backups ran for a twentieth of the time.
In the third, the p99 was 45 ms in the six seconds that had a backup, and 38 in the next six.

A minute's backup at the peak was 21 MB, from whichever follower, and took the command 1.3 s of processor time. We then guessed at 14 million stored.
In proportion, on that busy machine, the first backup would take 200 s. A recovery would take 50 s to restore, 135 to read the logs and 45 to replay, plus the time to write 24 GB to real disks.

**With 14.4 million stored,** 2c84deb6 then ran once on a machine that did nothing else, with `--hospitals 6100 --preload-rate 30000`. The replicas shared one real disk.

| The first backup | `restore` | Start and `unfence` | Serving after | Forgotten | Resent | p99 with no backup, and with |
| --: | --: | --: | --: | --: | --: | --- |
| 150 s | 52 s | 67 s, and 449 of CPU | 125 s | 180,137 | 372,993 | 22.3 and 27.0 ms |

The audit of both lives was clean, over 14,456,158 doses. **The p99 misses its target,** at 1.21 times. It was 32.5 ms in the six seconds that had a backup, and 26.3 in the next six, when none ran.
So a backup costs something while it runs, but much of the difference may be the core that the host stole. One run can't tell.
