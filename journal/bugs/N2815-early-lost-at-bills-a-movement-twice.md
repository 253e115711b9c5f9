# N2815. After too early a `--lost-at`, a movement was billed twice

**Found** by the simulator's last sweep of a0470668, and shown on real processes by an independent test.

**Showed** with a removal that was dated ahead, a restore, and a drill's `--despite lost-at`. Its resend made both calls again, with no incident.

**Cause** No log can rebuild a movement, so the replay passed over its lines. Only its date told the cell that it might be a repeat.

**Fix** `unfence` gives the cell the id of each forgotten movement that a log shows to have acted. The cell keeps that in the name's entry, which moves and expires as a record does.
Its resend then counts and makes no call, whatever its date. Only a hospital that has been through a restore pays for that lookup.

**Not taken** A later date for all movements, from the last logged call plus `orders.ahead`. It would withhold the calls of new movements for five minutes, and a wrong clock would still defeat it.

**Test** `TestAMovementThatTheLogsShowMakesNoCallAgainWhateverItsDate`, and the two seeds in `failed-seeds.txt`.
