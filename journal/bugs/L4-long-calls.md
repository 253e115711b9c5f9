# L4. A backlog of long calls failed tasks after a short outage

**Showed.** `long-calls-after-an-outage.py`: 901 of 1,500 tasks with calls of 30 KB failed after their shim came back.

**Cause.** The window was bounded only in calls. All their votes went in one message, which the shim refused as too long, again and again.

**Fix.** `hasRoom` also bounds the bytes of an epoch's stream, and of the calls that are awaited, to 8 MiB each. The second bound keeps a system that is slow to read from
overflowing the shim's spool.

**Test.** `TestABacklogOfLongCallsIsSentAFewMegabytesAtATime`. The reproduction holds.

**Cost.** About 280 calls of 30 KB can be out at a system at once.

**Reviewed.** A second model followed both counts of bytes through a closed epoch, a restore and the recount, by reading, and found nothing.
