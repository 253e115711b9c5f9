# N3248. A restore drops the doses of a course that was extended in the lost time

**Open.** No fix has been tried.

**Found** by an independent test of the fix of [N3042](N3042-restore-forgets-a-courses-older-doses.md). a0470668 has it too.

**Shows** with a backup that is older than the retention. The backup has a prescription and its dose, the lost time puts off its end, and the first end is now over a retention ago. The resent terms show `doses: 0`, and another dose leaves.

**Cause**, by reading. The restored cell expires the prescription with its tally, by the end that the backup has.

**Fix to try** Keep each prescription that was in force at the backup for a retention after the restore.
