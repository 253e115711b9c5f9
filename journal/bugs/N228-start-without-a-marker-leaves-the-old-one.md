# N228. A start that could keep no marker left the old one, which then vouched for an old disk

**Showed.** On real processes. A cell was stopped, and its disks were copied. It was started where it could not read the boot's id, or could not reach `marker_dir`, and acknowledged an order.
That was mended, and three replicas were given their copies, with no reboot. They were trusted at once, and said that they were ready, without the order. When the others and the shims came back, the cell stopped serving.

**Found by** a testing model, from reading.

**Cause.** A replica that could keep no marker did nothing at all about it (`store/marker.go`). The marker of the start before stayed, and matched the disk as it had been then.

**Fix.** Such a replica removes the marker at each write, as any suspect does.

**Test.** `TestAStartThatCanKeepNoMarkerRemovesTheOneThatWasLeft` and `TestAStartThatCannotLookForAnOldMarkerMustNotWrite` fail without the fix. `TestAReplicaGoesOnWhereThereCanBeNoMarker` is the trap.
On real processes with no boot id, the three old disks now wait, and the order is there once the other two are back.

**Cost.** A replica that may not even look for its marker, as when a folder above `marker_dir` is closed to it, exits at its first write and names the path. One that could not write its marker already did.
If `marker_dir` merely does not exist and can't be made, it runs as before. A marker in a folder that is moved away and later put back has been restored, which the [promises](../../docs/guarantees.md) exclude.

**Reviewed.** A second model saw both tests fail without the fix, and played the first case on real processes with the boot's id hidden. Without the fix, the three old disks said that they were ready, and the cell stopped when the others came back.
With it they waited, and the order was there. A replica whose `marker_dir` could not be made, on a read-only file system, still served. A `marker_dir` that is closed to the replica was not tried. They found no fault.
