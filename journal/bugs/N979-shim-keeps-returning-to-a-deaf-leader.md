# N979. A shim kept going back to a leader that could not hear it

**Found** by the simulator in CI, at seed 171570087413855.

**Showed.** `no progress: cell a saw none of 5 new tasks through`. The formulary's shim heard all five replicas, but the leader and one other did not hear it.
Each reply went first to the leader, a quarter of a second later to that other replica, and only then to one that heard. Under a deadline of half a second every order failed. Under the default, each was only slower.

**Cause.** A shim went back to the leader whenever it had nothing uncommitted and *heard* the leader. It ignored the leader's own word on whether it takes this shim's reports. 3db4aa1d does so too.

**Fix.** It goes back only once the leader says so. Until then it stays with the replica that took its last report.

**Cost.** After such a cut, reports take one more hop for up to a heartbeat longer.

**Wrong guess.** The message is that of [N978](N978-five-orders-miss-a-short-deadline.md), so this seed was first taken for the check's fault too. It passes with this fix alone.

**Test.** `TestReportsGoBackToTheLeaderOnlyOnceItTakesThemAgain` fails without the fix.
