# N885. `unfence` took a `--lost-at` that its own evidence disproved

**Found** by reading, and shown on real processes by an independent test of a0470668.

**Showed** with a time that was five hours early, as by a wrong zone. An order that was dated ahead, and had been cancelled, then left.

**Cause** The time was checked only if a cabinet's log might be stale, on the view that whole logs need no horizon. But no log shows a cancellation.

**Fix** It is always checked, against the logs' last call and against the last work that the restored disks remember. A drill gives `--despite lost-at`.
A time that is too early and that nothing disproves is still taken on the operator's word.

**Test** `TestATimeOfLossThatTheLogsOrTheDisksContradictIsRefused`. It replaces a test that demanded the opposite of marked logs.
