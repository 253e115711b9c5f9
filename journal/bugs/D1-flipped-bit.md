# D1. One flipped bit spread through snapshots, and an order was lost

**Showed.** `one-flipped-bit-loses-an-order.py`, `snapshot_damage_test.go`. Two followers copied a leader's bad table. All three later read it, and set their
disks aside with the only copies of an order.

**Cause.** Only segments were checked before they were sent, and the receiver read only a few keys.

**Fix.** Both ends check every block of each table, from the file and past Pebble's cache (`internal/node/store/inspect.go`). The sender does so before it sends
the table, and a mismatch is its own damage. The receiver does so as each arrives, and refuses the snapshot. A segment travels with a checksum of the bytes that
its sender checked, so the receiver needs no pass at the end.

**Test.** `TestAFlippedBitAnywhereInATableStopsItsSender` and `TestAFileThatIsSpoiledOnItsWayIsRefusedAndStopsNobody`.

**Cost.** Each end reads and decompresses each table once more. A segment's header in the archive has a checksum.

**Reviewed.** A second model read both ends against the entry's traps. Three senders then sent 1,398 snapshots, and a receiver installed one sender's, while
the store wrote 7,100 checkpoints through memory tables of 1 MiB, so that tables were compacted and segments expired throughout. None failed, and nobody was
stopped.

A third model played over 150 cases on real processes under load. Each flipped, zeroed, cut, deleted or rolled back one kind of file, at one or two replicas or a shim,
running, stopped or in a power cut, while another replica was wiped or fell behind. The cell always became whole by itself, with no order lost or changed and no call made twice.
The store was also opened on 15,840 states with up to three such injuries each. Each was whole, or a whole earlier checkpoint, or was found to be damaged.
