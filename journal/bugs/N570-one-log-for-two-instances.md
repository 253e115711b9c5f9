# N570. One cabinet's log, given for two, doubled a dose

**Showed.** On real processes, after a restore. `unfence` was given Boston's log as both `cabinet/boston` and `cabinet/west`, and lifted the fence.
A dose that the west had released in the lost time was in no log. Its resend released it again, with no incident.

**Cause.** A line does not name its instance. A wrong log was noticed only through a call that the backup remembered at that instance, or a bill or an entry for a forgotten dose.
Here the west had no call in the backup, and the drug was free. Empty disks remember no call at all.

**Fix.** A call in the logs of two instances is a sign that one is not whole. Of two stretches of one log that overlap, one has the other's first action, so it is enough to keep each file's first.
To compare paths would miss a copy, and to compare whole files would miss one taken a moment later.

**Test.** `TestOneInstancesLogIsNotTakenForAnothersToo`.

**Cost.** One vendor's export that really covers several instances needs a `--despite`. An empty file in place of such a log still gives no sign.
