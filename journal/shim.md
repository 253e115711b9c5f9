# A shim with no record of intent

**Problem.** A shim must never send a call twice, even after losing its disk, and must not pay an fsync for each call.
We kept the design's epochs, and `spec/` checks them. These are the choices that the design left open. They were made
by argument, and then attacked by the simulator and `chaos`.

- **The shim dials the replicas.** A standby then needs no address, and a vote counts for the name that was dialled.
- **Reports, not a watermark, free replies.** A shim resends a batch until a replica says that it is committed. A
  doubt can't hold anything down, because nothing is cumulative but the count of calls forwarded.
- **A settle is a numbered vote like any call**, so it has a quorum too, and the engine, which knows the lanes, orders
  them newest first. Sending them all at once would be faster, but rests on an ordering that the contract doesn't give.
- **A close says how far the shim got.** Calls above that number are void at once, with no `settle` and no person. A
  close that overtakes its own open uses up the epoch's number.
- **The journal is one file, written only when reports are overdue.** We first planned Pebble, with a write and a
  delete for each reply. While the cell is well the journal now costs nothing.
- **Probation.** A frozen system still accepts connections, so a new epoch would pour a whole window into doubt. After
  a silence the next epoch gets one call at a time until there is a reply, and old connections stay open for late ones.
  That was not enough, and [the cell now keeps the probation](probation.md).
- **A reply that lacks a field is treated as lost.** Reading a missing `controlled` as false would be a guess.
  It is now one kind of [bad reply](bad-replies.md).
