# N224. A rebooted replica that only the leader could not reach was never trusted

**Showed.** With real processes, a follower restarted without its marker while its one link to the leader was cut. After 40 s it was still `recovering`, though it reached three trusted peers.
The leader and one more then crashed, and the three that were left answered 503.

**Found by** the model that tested the core.

**Cause.** Only the leader catches a suspect up. It gives way to a peer with a greater reach, but reach counted only trusted replicas.

**Fix.** Suspects count too, and all of them together for less than one shim, so they only break ties (`internal/core/replica/reach.go`).

**Test.** `TestALeaderThatCannotReachASuspectGivesWayToAPeerThatCan`. With real processes the lead moved, the replica was trusted after 3 s, and the three that were left served.

**Cost.** The lead moves once more in that case. A heartbeat's `reach` is on a new scale. A leader that alone reaches a suspect keeps the lead from a quicker peer, as it does once that replica is trusted.

**Reviewed.** A second model saw the test fail without the fix, and the first case hold. With real processes under load, one or two replicas were then rebooted or wiped 21 times, with links cut. The lead moved once each time, and no order failed.
With one link cut, all were trusted within about 3 s. Two suspects that each reached only two trusted peers stayed suspects until the links were mended, as the contract has it. What the fix costs a slow leader was only read.
