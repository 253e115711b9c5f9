# N1380. An ordinary roll told the operator to go back

**Found** by two independent models' tests of the upgrade, on real processes.

**Showed.** A replica logged, as an error, that only another build may decide its log, and advised a start on the previous build. It then served. On a busy machine, 40 restarts of a roll from 6b4191c7 and back gave four such lines.

**Cause.** A replica that had heard no peer for one election timeout took it that nobody ran the old build. That timeout includes the time in which it opens its listeners. The error was logged at the first such status.

**Fix.** The advice goes by the same wait as the fall back to the kept executable: under a leader, and for six election timeouts.

**Not chosen.** To withhold the halt `build` from a replica that hears no majority. It is true of that replica, and the simulator rightly demands it of those whose peers have refused the new build.

**Cost.** The advice comes six election timeouts later, and not while the cell has no leader, when no build could help.

**Test.** `TestOnlyALastingWaitUnderALeaderCallsForThePreviousBuild`.
