# Trusting a replica that comes back

**Problem.** Raft trusts its disk. The design makes a returning replica a suspect, and leaves open how to do that from
outside the library.

- **A suspect acknowledges only what is already committed.** That lets it catch up through plain Raft and count toward
  nothing. Making it a learner was passed over: that changes the membership, which is what must never shrink.
- **Its rejoin entry is any proposal that carries its incarnation's nonce.** No new command was needed.
- **The leader's memory of a lost match** is reset by removing and adding the follower locally. Forcing an election
  would also work, but would cost every client a pause. Our first try made both changes at once, and was wrong
  (`bugs.md`).
- **Only a leader ticks Raft.** Followers time elections themselves, from a seeded source. That lets the simulator
  replay, and lets a broken connection start an election at once.

## Where the design was wrong

**One poll of all five is not enough.** M asks A, who lacks entry e. A then acknowledges e, and the leader commits it
with M's forgotten acknowledgment. The leader loses its disk, and only then does M ask it. No answer has e, with only
two disks lost. A suspect therefore polls twice, the second time after the first is complete. The variant of
`spec/rejoin.pml` with one round loses a committed entry, and the one with two does not.

**A count of syncs is not enough for the marker.** Roll a disk back from 100 to 50, let it rejoin and reach 80, and
put the first disk back: 100 passes for current. The marker names the incarnation that wrote it, and a suspect removes it.

**A marker is not enough against a second machine.** See [D2](bugs/D2-replaced-machine-comes-back.md).

Two more holes were found by the model and the simulator: the forgotten vote, and the disk that is one sync behind.
Both are in `bugs.md`.
