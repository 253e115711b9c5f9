# N1150. A snapshot to a slow disk might never finish

**Found** as a lead by two independent models' tests, of storage and of the core. With syncs of 1 s an empty replica was a follower after 102 s. With 4 s it took 482 s, and the sender timed out twice.

**Cause.** The sender gave up after a minute without progress. But the receiver syncs each file that the sockets have buffered, and opens the state twice, before it answers. The next snapshot then broke that one off.
The receiver also synced after each megabyte, so with syncs of 1 s it took less than a busy cell writes.

**Fix.** The sender also waits for a hundred of its peer's syncs, and for as long again after each try that outlasted its patience. The receiver syncs as the archive does, and rests between two syncs for as long as the last took.

With syncs of 4 s on real processes, an empty replica was then a follower after 280 s, and needed one snapshot. It took 93 s to open its disk, 108 s to receive and 72 s to install.

**Not chosen.** Signs of life from the receiver, which a sender of an earlier build would take for its answer. To wait for as long as the peer is heard, which never ends if only that connection is dead.

**Cost.** None, and no version.

**Test.** `TestASnapshotThatRanOutOfPatienceIsFollowedByOneWithMore`.
