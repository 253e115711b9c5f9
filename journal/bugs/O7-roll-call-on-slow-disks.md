# O7. The roll call lasted a minute on slow disks

**Showed** in `roll-call-outlasts-slow-disks.py`. With one shim down and syncs of 0.5 s, the first order was acknowledged after 60 s.

**Cause.** It waited for 30 ticks that were not lagging, and on such disks only one in about 15 is.

**Fix.** It ends after 30 ticks of any kind, of which five must count. Each of those five waits until the cell has applied the one before, so a live
witness is summoned and heard first, however slow the disks are.

**Test.** `TestARollCallOnSlowDisksWaitsForALiveShimAndNotForADeadOne`.

**Cost.** On slow disks a shim that is late to start gets less time than before, but never less than 3 s.

**Reviewed.** A second model read it against slow disks and slow links, and found no way for it to end before a shim that is connected has testified.
