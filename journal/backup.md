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
