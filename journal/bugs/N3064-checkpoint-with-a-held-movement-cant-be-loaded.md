# N3064. A replica that crashes just after the register fails will not start again

**Promise.** The contract's §1, "a replica whose process crashed is trusted at once", and §4: the same command starts a node after a crash.

**How it shows.** With default settings. The register is on probation after a restart. Two controlled movements arrive, and the register dies with the first one's call.
Two replicas crash within the next second. Neither starts again, however often it is tried, until its disk is emptied:

    restoring the checkpoint: this build decides differently from the one before it: it would take a task in flight another way

**If all five crash (`--all`), none starts, and the cell is down for every hospital.** Emptying disks is then no way out.
It needs a checkpoint in a window of under half a second, so the script plays rounds. It showed in about one round in fifteen, seven times in all. With one movement a round (`--control`) all come back.

**a0470668** came back in twenty rounds of twenty. It never parks a movement for the register.

**Cause.** A task can go on, and nobody has woken it. `parkIfDeferred` (`engine/defer.go`) parks a task if `Defers(in) || isHeldAsFact()`, but `firstReadyAt` (`instances/queues.go`) wakes the parkable ones only if `Defers(in)`.
The change that lets calls wait for `{kind}` took the facts' rest out of `Defers`. The second movement waits in memory for the one place. The first one's call goes in doubt, so `TakesNoFact` turns true, and `Defers` stays false for `ReconnectTicks` from the probe.
A replica that loads a checkpoint of that time runs every task, parks this one, and finds that its digest has changed. By the code, an HTTP error (`IsResting`), or a probe sent while another call is in doubt, opens the same window.

**Fixed.** An independent test of the cure of B144 and N2834 found it, before that was released. About a thousand seeds of the simulator had not, since a checkpoint must fall in that half second.

Facts now wait in two queues of their instance, one to be parked and one to call. `firstReadyAt` tests both with `TakesNoFact` whenever the instance is stirred, so a turn of that in either direction wakes them in the same entry.
`AwaitParking` both lists a task and says whether it is due, so the two conditions stand side by side.

**Test.** `TestACheckpointLoadsAtAnyMomentWhileMovementsWaitForSystemsThatComeAndGo` restores the engine before every entry. Without the fix 10 of its first 24 runs failed, and with it 300 passed.
