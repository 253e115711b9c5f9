# N3. A leader that was never awake long enough to tick kept the lead

**Showed** in the simulator. A leader stalled for 402 ms in every 422, after several changes of leader, and the cell served nobody.

**Cause.** After such a pause a leader distrusts the clocks that it reads for two heartbeats, so this one never ticked. Its followers heard it again
before any had its turn to campaign. With no ticks no peer was ready, so none was a rival.

**Fix.** A leader steps down if it is paused twice with no tick between. Once is not enough, or every pause of a whole machine would cost an election.

**Test.** `TestALeaderThatStallsForJustOverAnElectionTimeoutGivesUpTheLead`.

**Cost.** None.

**Reviewed.** A second model read it together with O5's longer timeouts, and found nothing.
