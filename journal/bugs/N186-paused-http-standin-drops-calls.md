# N186. A paused HTTP stand-in dropped calls that it had not read

**Showed** with real processes. A formulary that spoke HTTP and had no `settle` was paused for 14.5 s, which is under half the deadline. In two runs, 16 and 77 of 733 orders failed.
With the cabinet or billing paused, a few orders never ended. No call was made twice.

**Cause.** The stand-in gave a new socket 10 s for its first request. That ran out during the pause, and on waking it closed some sockets whose calls were waiting in them.
Alone, it dropped 70 of 300 that way. The shim was right to doubt those calls, since nothing shows that they were not read.

**Fix.** The stand-in sets no timeout over HTTP, as it sets none over `lines` and `mllp`. The integration guide warns of the same in a real server.

**Test.** `TestASocketsFirstRequestIsReadHoweverLateItComes`. The same pause of each of the four systems then ended all 733 orders with an acknowledgment.

**Cost.** A socket that never sends a request keeps one of the stand-in's 4,096 places, as it does with the other protocols.

**Reviewed.** A second model saw the test fail without the fix, and found no other timeout or deadline in the stand-in. No real process was paused again, and no test was replaced.
