# N236. A request swelled as HL7, the stand-in hung up, and other tenants' calls were in doubt

**Showed.** Over `mllp`, a request of 24 KB had 6,000 short texts and an empty one. The stand-in closed the connection, and left that task and three or four of another
tenant in doubt. The pharmacy makes no such request.

**Found by** the model that tested the fix for N207, of which this was left.

**Cause.** An escape makes up to five bytes of one, and an ED escapes every quotation mark. The stand-in read at most 64 KiB, and no document told a system what to expect.

**Fix.** The stand-in reads frames of 192 KiB, which holds any request, and the guide to integration gives that figure.

**Test.** `TestTheLongestRequestIsAnsweredHoweverItsEscapesSwellIt`. On real processes all 201 tasks are now done.

**Cost.** None.

**Reviewed.** A second model saw the test fail with the old limit, and reran the first case. On real processes, requests of about 32 KB of empty texts, bars, ampersands or
backslashes were done, and reached the log unchanged. The stand-in restarted on that log, and `reconcile` read it. Nothing was found.
