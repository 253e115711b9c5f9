# B232. Linked ids passed their lane's limit, and failed

An independent test of a0470668 found it, on real processes.

**How it showed.** All 640 orders over 32 linked ids were admitted, and about 350 failed at the deadline. Under one id, 579 got 429 and none failed.

**Cause.** Admission looked only at the order's own lane, though the order waits for those of all its ids.

**Fix.** It counts them as one. Now 579 get 429 either way.

**Test.** `TestLinkedIDsShareTheRoomOfOnePatient`.
