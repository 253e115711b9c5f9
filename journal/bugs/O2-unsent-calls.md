# O2. Calls that never left the shim needed a person

**Showed.** `unsent-calls-need-a-person.py`: a cabinet's web server reloaded during a burst and lost no reply, yet 257 calls stayed in doubt.

**Cause.** A call counted as forwarded once it was in the connector's queue, and the queue was dropped with the last socket.

**Fix.** The window of [O1](O1-cabinet-called-late.md) keeps the queue short. The connector hands back what is in it when its set is retired, and any call that has waited
long or whose socket is found closed before the write. A call whose write has begun is never handed back. The shim reports `Unsent` with the call's id, its number and the
epoch's secret, and the engine voids the attempt only if all three match. A question to `settle` that was not sent is just dropped.

**Test.** `TestCallsHeldAcrossARestartNeverReachTheSystem`, `TestACallThatHasWaitedLongForASocketIsHandedBack`, `TestASocketDroppedMidCallYieldsExactlyOneRequest`,
`TestACallThatNoSocketTookIsHandedBackUnderItsNumberEvenAfterItsEpoch`, `TestOnlyItsOwnEpochCanHandBackACallAndOnlyByItsNumber`, and a thief's case in
`TestAShimSpeaksOnlyInItsOwnNameAndOnlyOfItsOwnEpoch`. The simulator now wears connections and hands votes back. The reproduction holds.

**Cost.** A new command in the log. A system may first see a call under an attempt number above 1.

**Tests replaced.** `TestAnOverdueCallWearsTheConnectionAndStillGetsItsReply` gave a call 1 ms of real time, in which it may now be handed back. It runs on a seeded clock, and
also checks the queue. Two tests that retired a connection straight after a `Send` now wait for the call to leave, and one of them counts the sockets that were opened.

**Reviewed.** A second model traced a hand-back against a write, a `settle`, a closed epoch and a replayed journal, by reading, and found no way to a second performance.
The three changed tests were compared with the old ones, and are as strict.
