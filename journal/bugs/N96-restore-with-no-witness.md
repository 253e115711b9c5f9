# N96. The runbook had no way back from a restore that left no witness

**Showed.** When the runbook was followed under load with every shim's disk lost too. The cell served at once, `unfence` said that it was not fenced, and 132 doses left twice.

**Cause.** The cell can't tell, as the promises say. But its operator could, and had no step to take.

**Fix.** "A restore with no witness" in the runbook. The shims first see the cell on empty disks, and so fence the old ones when those are put back. A command that fences a
cell would have been too late, since the cell serves as soon as it starts. `unfence` now points to that section.

**Test.** `TestOldDisksAreFencedByShimsThatHaveOnlySeenABlankCell` takes its steps, and they were taken under load: see [R1](R1-replay.md).

**Cost.** The senders must be kept away for one start of the cell.

**Reviewed.** A second model read the runbook's steps against the test, which takes each of them, and found nothing. They were not taken again.
