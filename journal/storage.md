# What is written, and when

**Problem.** Only the log must be synced before an answer. Records must outlive memory, and a wiped replica must get
millions of them without stalling the leader.

- **Two Pebble databases**, the log and the state. A sync of the log never queues behind a checkpoint, and a snapshot
  replaces the state with a rename.
- **The engine never waits for a write.** Its writes lie in memory over the disk until a checkpoint, once a second,
  takes them together with the orders in flight. All replicas checkpoint at the same entries, so the digest that they
  compare comes almost free.
- **Entries are applied at the commit index**, without waiting for the replica's own sync. One slow disk delays nobody.
- **Records are stored by slot**, in the order that they end, with a small index by name. The bulk is written in key
  order, expiry needs no scan, and the same order serves the export and moves.
- **A snapshot is Pebble's own files**, hard-linked and streamed at 64 MiB/s. Sending keys one by one would cost the
  leader a pass over all of them.

These were chosen by argument. Profiles at 12,000 orders/s put reads at 7% of a follower's CPU, checkpoint writes at
2%, and flushes and compactions at 3 to 9%, so we did not go on to ingest sorted tables directly.

**Wrong guess.** We took Pebble to notice any damage. It takes a damaged end of its manifest for a torn write, and
silently forgets a table (`bugs.md`). Checkpoints are now chained so that a missing one shows.
