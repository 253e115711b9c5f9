# C6. One lost cabinet reply stopped all controlled doses

**Showed.** `one-lost-reply-stops-all-controlled-doses.py`: the register's shim was restarted, and later one cabinet reply was lost. Another
hospital's controlled orders failed, though the register was well.

**Cause.** The probe kept its turn while its cabinet call was in doubt, so nobody ever asked the register.

**Fix.** A probe that has not called the probed system gives up its turn when it is stuck: on a doubt, a fault or a lane
(`internal/core/engine/probe.go`). It is not stuck while a reply is on its way, or while a system that it needs is out of reach. A turn lasts for at
least twice `timing.call`, and doubles with each that is given up. It is twice as long again if the cabinet is on probation too, as one lost reply
makes it in a quiet cell.

**Test.** `TestAProbeThatIsInDoubtAtAnotherSystemGivesUpItsTurnAndTheNextWaitsTwiceAsLong`, and
`TestOthersAreServedWhileTheRegistersProbeIsStuckAtTheCabinet` in the simulator.

**Cost.** If the register really hangs, each lost cabinet reply lets one more controlled dose leave, at waits that double from 6 s to about three
minutes. `SystemHealth` has new fields.

**Tests replaced.** `TestAProbeThatIsInDoubtAtAnotherSystemHoldsBackTheRestUntilItIsResolved` asserted the bug, and the first test above replaces it.
The simulator's count of probes leaves out one that is held up before its call to the system.

**Reviewed.** A second model held each way to lose a turn against the promise of one probe, and found one that needs no fault but the hang
([N45](N45-probe-behind-a-hung-call.md)). A hung cabinet also passes the turn on, but the cell can't tell that from one lost reply. The replaced test is
exact. The simulator's count excused any probe that had yet to call its system, and was tightened for N45.
