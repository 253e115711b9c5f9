# N67. A planted bug did no harm any more

**Showed.** `TestEachPlantedBugIsCaught` hunted for "a restored replica queues its tasks in order of admission" for nine minutes, and was stopped without a catch.

**Cause.** The plant made tasks join their lanes in the wrong order. Since [the replay](R1-replay.md), a claim finds its own place in a lane by its position, so that order no longer matters.

**Fix.** The plant now puts the lanes in order of admission, which is the fault that its name says.

**Test.** The same test, with the same seeds.

**Cost.** None.

**Tests replaced.** That plant's edit.

**Reviewed.** A second model read the change, and ran nothing. `join` inserts a claim by its task's position, and no two tasks share one, so the old edit built the same lanes
as the true code. The new edit lends each placed task its admission number while the claims join, and gives the positions back when `rejoinLanes` returns. So only the
order of the lanes is wrong, as the name says.
