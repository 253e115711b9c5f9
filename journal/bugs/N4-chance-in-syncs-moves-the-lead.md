# N4. A chance run of slowish syncs moved the lead of a quiet cell

**Showed** in the simulator, where it could fail a fresh seed. All five disks were alike, yet the leader handed over.

**Cause.** Each heartbeat samples the latest sync, so a quiet cell's 64 samples held only about 16 syncs.

**Fix.** When a leader asks whether it is a little worse than a peer, it counts its own disk by its quickest recent sync, and each link by its
quickest round trip (see [T4](T4-scenarios-that-passed-by-luck.md)).

**Test.** `TestARunOfSlowishSyncsMovesTheLeadOnlyIfNoneIsQuick`.

**Cost.** A leader whose disk is only a little slower hands over somewhat later.

**Reviewed.** A second model read the fix and its test, which also demands that a disk which stays slower loses the lead.
