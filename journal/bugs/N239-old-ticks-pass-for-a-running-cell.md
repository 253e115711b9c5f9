# N239. A replica that returned to a stopped cell served on ticks from before the stop, and `status` exited with 0

**Showed.** In `outsider/run slow-snapshot` at 281c4a24, with the seed 209692, one `status` exited with 0 after 15 s with no call, and 2 s before the first. It also showed in three runs of five in which three replicas
were down for 10 s, and one returned with syncs of 0.3 s.

**Found by** the model that tested the promises.

**Cause.** The replica that returned applied the last ticks from before the outage, as soon as a new leader told it that they were committed. Any tick made it fresh, so it said that it served, for 0.8 s in the run that was traced.
By the time of those ticks no order had waited long, so it reported no holdup. [N98](N98-status-asks-a-leader-that-is-behind.md) looked the same, for other reasons.

**Fix.** Only a tick of the current term makes a replica fresh (`applyEntry`). A cell that loses its majority gets a new term, and the first tick of that term accounts for the outage.

**Test.** `TestAReplicaThatReturnsToAStoppedCellDoesNotServeOnTicksFromBeforeTheStop` fails without the fix. The testing model's second case did not show the wrong exit again in 21 runs before the fix, on busy cores.
So each replica's `/v1/status` was read some tens of times a second instead. One run of two showed the state above before the fix, and none of four after it. The first case was not played again.

**Cost.** After an election, a replica that had stopped serving starts again with the new leader's first tick, which can be one commit later than before.

**Reviewed.** A second model saw the test fail without the fix, and played `slow-snapshot` once with the seed 209692, on busy cores. It held. They found no way to keep a healthy replica from serving, by reading or on real processes.
With quick disks, no survivor was seen to stop serving in six changes of leader. With syncs of 0.5 s or 2 s, a leader's death stopped the others for about one sync longer than before: 0.8 s for 0.3, and 7 s for 5.
With syncs of 0.5 s, a planned handover stopped them for about 0.1 s, and before the fix it did not. With syncs of 2 s on starved cores, some changes of leader took 24 s or more, with the fix and without it. That was not traced.
The fix does not cover a replica that was paused. It finds the old leader's last messages in its sockets, while it is still in the old term, and so said that it served, for up to 1.8 s, in five tries of five.
`status` exited with 1 meanwhile. In six more tries the leader was paused too, and one `status` exited with 0 under 0.2 s before the first call was seen, though no replica was then seen to serve on old ticks.
