# N2910. A restored caller has no log of its callee

**Found** by an independent model's test of [chains](../chaining-services.md). `unfence` wants each system's action log, and a callee has none. An empty file needed one `--despite` for each call in the backup.

**Mended in part.** Those signs are now one, `SYSTEM:unlogged`. `TestARestoredCallerGoesOnOnlyOnItsOperatorsWord` shows that the cell then serves, and refuses a forgotten task's resend.

**Still open.** The calls of the lost time stay unknown. A task that was in flight fails though the callee served it, or makes its call again if it can't fail.
The callee's export can't stand in for the log, since a task's id has 64 characters, and so is only a hash of the call's. The callee would have to keep the call's id in its record.
