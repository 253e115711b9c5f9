# A17. A replica's memory grew all through the soak

**Showed.** One replica grew by 0.4 MiB a minute in a run of 90 minutes at the peak, on an overloaded machine.

**Cause.** No leak was found. What grows is the most that a few bounded pools have ever had to hold. We ran `bench soak` for 25 minutes on four cores of its own: 3,000 orders a second,
a minute's retention, one replica down and one call in doubt. Each replica noted its sizes every 10 s, and wrote a heap profile every five minutes.

| Mean MiB over each 5 minutes | 1 | 2 | 3 | 4 | 5 |
| --- | --: | --: | --: | --: | --: |
| the leader, resident | 268 | 308 | 303 | 303 | 301 |
| its live Go heap | 54.7 | 59.8 | 63.8 | 61.3 | 60.8 |
| a follower, resident | 241 | 281 | 287 | 286 | 290 |
| its live Go heap | 53.7 | 58.3 | 60.4 | 60.2 | 60.7 |
| its memory outside Go, which is Pebble's | 65 | 86 | 87 | 91 | 91 |

From minute 10 a straight line through each follower's resident size rises by 0.3 to 0.4 MiB a minute, as in the soak. But it is no line. The live heap is flat, and memory outside Go
took one step of 2 to 5 MiB around minute 16, and was flat on either side. That memory is Pebble's cache and its tables, which `cacheBytes` holds to 128 MiB together.

Two longer runs agree. An engine with a real store and no network, with the same rate, retention and doubt, ran through 50 minutes of its own time. From minute 15 on its live heap stayed
at 8.7 to 8.9 MiB but for a last reading of 9.6, and its memory outside Go at 75 to 76. And in 50 minutes of a cell at 800 orders a second, memory outside Go stayed at 104 to 106 MiB. There only two things grew, by under 2 MiB
each: the commands that an `EntryDecoder` keeps, and the buffers for messages. Like the engine's spare tasks they follow the largest burst so far, up to `maxKeptCommands`,
`maxKeptBytes` and `maxSpares`. Go leaves room for garbage of one to four times the live heap, so each such step shows up to fivefold.

The 90 minutes have not been run again, so this does not prove that their rise was made of such steps.

**Fix.** None, since all that grew has a bound.

**Test.** `TestMemoryDoesNotGrowWithTheOrdersThatPassACallInDoubt` is the soak in small, for the engine. It fails if a leak of 4 bytes an order is planted.

**Cost.** None.

**Reviewed.** A second model planted a leak of 4 bytes an order, and the test failed, with 80 KB against its slack of 32. Without it the test passed five times in five. It covers the engine alone,
so for the replica, the doors and Pebble the profiles above are the only evidence, and those at the peak cover 25 minutes. The reviewing model sees nothing to mend.
