# N932. A marker that was cleaned away was never made again

**Found by** an independent model's test of the core.

**Showed.** `marker_dir` was emptied under running replicas, as logind's `RemoveIPC` does to `/dev/shm`. Nothing said so. Later, with one zone down, a third replica's process crashed. It came back as a suspect, and the cell stopped.

**Cause.** The store kept the descriptors of the marker and of the `.acted` note, and went on writing to files that had no name.

**Fix.** Both are a `bootFile`, whose every write checks that the path still leads to its file. If not, it logs that, and makes the folder and the file again with the current count.
It empties the old file, which may only have been moved. If no file can be made, the replica goes on with none, since only an old marker is a danger.

**Not chosen.** The link count misses a folder that was renamed. A timer would leave a gap, and need a lock.

**Cost.** One `stat` for each sync and each note. A crash between a cleaning and the next sync, which a serving cell makes ten times a second, still leaves a suspect.

**Tests.** `TestAMarkerThatIsCleanedAwayIsMadeAgain` and `TestAReplicaGoesOnIfItsMarkerCannotBeMadeAgain`.
