# K1. A resent unlink undid a newer link

An independent test of a0470668 found it, on real processes.

**How it showed.** Link, unlink, link, and the same unlink again: 16 units then left against a limit of 8. The Go client's own hedge could do it.

**Cause.** A `DELETE` had no date, so the cell dated each copy as it came.

**Fix.** It needs `as_of`. The latest of a pair's changes holds, and in a tie the link. An unlink that overtakes its link is stored, so it gets 200 where it got 404. An undoing from before format 14 may have its link's own date, so that one wins a tie.

**Test.** `TestAPairsChangesLeaveTheSameLinkInAnyOrder` and `TestAWardLinksAndDischargesItsPatients`.
