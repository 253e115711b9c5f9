# B167. Notices ignored the site's fields

**Found** by an independent test of a0470668.

**Showed.** A removal was filed under a ward's name, and a merge linked the second number of PID-3 with the first of MRG-1.

**Cause.** Both had fixed places.

**Fix.** What a ZPM lacks is found where the site's orders have it. MRG is read at the patient's path.

**Test.** `TestAMovementIsReadAsAnOrderIsOrRefusedByName`, `TestAMergeIsReadWhereTheSiteHasThePatient`.
