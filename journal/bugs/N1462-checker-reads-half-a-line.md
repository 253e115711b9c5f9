# N1462. The checker could take the end of a log's line for a whole one

**Found** by reading, after an independent model's run of `outsider/run new-version --seed 90917` ended in a JSON error with no verdict. We had no trace of that error, and a replay held, so this may not be its cause.

**Cause.** That scenario reads action logs while they are written. The reader passed over a line with no newline, and read on. If the line's rest had come by then, it was parsed by itself. Five other readers did the same.

**Fix.** They share one reader, which ends at such a line.

**Test.** One in `outsider/storm/test_records.py`, which fails if the reader goes on.
