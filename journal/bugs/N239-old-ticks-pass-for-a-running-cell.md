# N239. A replica that returned to a stopped cell served on ticks from before the stop, and `status` exited with 0

**Showed.** In `outsider/run slow-snapshot` at 281c4a24, with the seed 209692, one `status` exited with 0 after 15 s with no call, and 2 s before the first. It also showed in three runs of five in which three replicas
were down for 10 s, and one returned with syncs of 0.3 s.

**Found by** the tester of the promises.

**Cause.** The replica that returned applied the last ticks from before the outage, as soon as a new leader told it that they were committed. Any tick made it fresh, so it said that it served, for 0.8 s in the run that was traced.
By the time of those ticks no order had waited long, so it reported no holdup. [N98](N98-status-asks-a-leader-that-is-behind.md) looked the same, for other reasons.

**Fix.** Only a tick of the current term makes a replica fresh (`applyEntry`). A cell that loses its majority gets a new term, and the first tick of that term accounts for the outage.

**Test.** `TestAReplicaThatReturnsToAStoppedCellDoesNotServeOnTicksFromBeforeTheStop` fails without the fix. The tester's second case did not show the wrong exit again in 21 runs before the fix, on busy cores.
So each replica's `/v1/status` was read some tens of times a second instead. One run of two showed the state above before the fix, and none of four after it. The first case was not played again.

**Cost.** After an election, a replica that had stopped serving starts again with the new leader's first tick, which can be one commit later than before.
