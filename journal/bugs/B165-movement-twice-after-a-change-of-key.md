# B165. A change of key made a resent movement twice

**Found** by an independent test of a0470668.

**Showed.** There were two doses, two bills and two entries.

**Cause.** The key swaps the two numbers, and notices never looked at former keys.

**Fix.** A movement is also read under each former key. If the cell took it under that id, it is sent so, unless that id is another movement's.

**Test.** `TestAMovementIsMadeOnceThroughAChangeOfKey`.
