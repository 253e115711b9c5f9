# B186. `reconcile` passed a credit that billing had charged

**Found** by an independent test of a0470668.

**Showed** as "2 matched" for a log that had +103 cents `taken` where the cell had sent -103 `returned`.

**Cause** `sent` listed neither a movement's `kind` nor a credit's amount, which depends on another task.

**Fix** It lists the kind. A return notes its amount, and `Recovery.Noted` has that compared. A return from before format 14 has no note, so only its kind is.

**Test** `TestALineThatMistakesAReturnIsAnIncident`.
