# B48. One order was judged by two windows

**Found** by an independent model that held clients' records against the promises, on real processes.

**Showed.** `window` was widened while an order waited between its two checks. Its dose left with a total that counted the wide window, beside an interacting dose in that window.

**Cause.** Each read of a history took the setting as it then was.

**Fix.** A change of the window first pins the old one on each task that has begun to read and may read more. To give every task its window at admission would have been simpler to say, but would have added bytes to every record for a case that almost none meets.

**Cost.** It waits for library 1.

**Test.** `TestAnOrderIsJudgedByOneWindow`.
