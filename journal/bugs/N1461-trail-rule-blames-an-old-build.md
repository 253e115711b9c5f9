# N1461. The checker's rule `trail` held an old build to today's promise

**Found** by an independent model's run of `outsider/run format-7 --seed 90917`.

**Showed.** The trail lacked one answered read. We no longer had that record, and a replay held, so we can't say which build served that very read.

**Cause,** most likely. The scenario begins on 4d6f7d2, which showed a read up to half a second before it stored it, and then stops all five replicas. The rule's allowance for that had gone with the bug.
We read without pause from five real replicas, and stopped them together. 4d6f7d2 lost 1, 1 and 3 of about 150 reads, all answered within 0.1 s of the signal. 107ce8a2 lost none in three runs.

**Fix.** The rule passes over the reads that this one build answered from half a second before its stop. The conversion must still keep every earlier one.

**Test.** One in `outsider/storm/test_records.py`, which failed before.
