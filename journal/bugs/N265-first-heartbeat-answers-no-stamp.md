# N265. A heartbeat that answered no stamp led to a correction, though every clock was right

**Showed.** In the simulator, with the seed 235832129018798 at 468b3896, one of 30,000. After a stop of 1.5 s the cell made a correction of 1.26 s, so earlier doses counted for that much longer.

**Found by** the run of fresh seeds.

**Cause.** A replica that has just started can learn the leader's incarnation from a message with no heartbeat, and so send one that answers no stamp. A leader whose process was under about four seconds old took that reading,
with a doubt as long as its own age. The leader then died. In the next tick the doubt had gone, and the engine took all that the machine had counted since for a link that had mended. Only three machines had run on, so that left a debt.

**Fix.** Such a heartbeat tells no time (`toldTheTime` in replica/clock.go), as was already so for an older leader. A reading that is truly that late is [N140](N140-correction-with-right-clocks.md).

**Test.** `TestAHeartbeatThatAnswersNoStampTellsNoTime` fails without the fix. The seed now passes.

**Cost.** Just after a leader's process has started, a peer's clock may count one heartbeat later.

**Reviewed.** By a model that did not write it. Without the fix the test and the seed both fail, and with it both pass. A peer that hears the leader answers a stamp in its next heartbeat,
and one that does not already stopped counting after about four seconds. On real processes, builds with and without the fix served alike, once in each case: at a founding, after restarts of all five, with only three,
after a pause just after a start, and with two replicas deaf or mute, both from the start and later. Neither served in 8 s after a restart in which four replicas reached only the fifth, which is not promised.
