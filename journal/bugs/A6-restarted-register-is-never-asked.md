# A6. After a register was restarted, every controlled dose failed until a person acted

**Showed.** `restarted-register-is-never-asked-again.py`: a register without `settle` hung and was restarted, which lost the probe's call. It was then
well, but controlled orders kept failing.

**Cause.** The probe kept its turn until its reply came.

**Fix.** A shim says, in the first epoch that it opens afterwards, that the system itself ended or refused a connection. A probe whose call was out by
then, at a system without `settle`, gives up its turn as in [C6](C6-stuck-probe-stops-controlled-doses.md). Silence, or a shim's restart, frees no
probe. The lost call stays in doubt.

**Test.** `TestEachRestartOfASystemThatLosesItsProbeLetsOneMoreDoseOutEverLater`, `TestOnlyTheEpochThatFollowsTheSystemsOwnHangUpSaysThatItRestarted`,
and `TestOthersAreServedOnceARegisterThatLostItsProbeHasRestarted` in the simulator.

**Cost.** A register that keeps crashing, or whose gateway keeps hanging up, gets one dose each time, at waits that double from 6 s to about three
minutes. `OpenEpoch` has a new field.

**Tests replaced.** The simulator's count of probes leaves out one whose call a restart may have lost.

**Still open:** If the register restarts while no shim of it is running, or only the probe's reply is lost, and no other cell calls it, controlled doses wait until
the register is restarted again, or a person settles the probe's call. `unseen_restart_test.go` shows it.

**Why that can't be fixed.** Take a second register, which hangs on the probe's call: it accepts connections, reads them, and answers nothing. With no `settle` the only
thing that a shim may send is a call, and the only call is for a dose that has left. So until one more dose leaves, both registers show a new shim just the same: a
connection that is accepted, and silence. Whatever frees the probe for the first frees it for the second, on silence or a shim's restart alone, which
the promise of one probe forbids. The other signs were weighed:

- *A reply to another cell's call* is proof, and is now used. See below.
- *A reply to this cell's own later call* already ends the probation. One to an earlier call may have left the register before it hung.
- *A new connection* is accepted by the kernel of a process that is stopped.
- *An empty connection that the register closes in answer to the shim's own close* shows only that it reads, as the second register does, and any proxy.

**Other cells.** A shim tells a cell when the system has answered a call that was sent `timing.call` after the last of that cell's (`reportForwarded` in
`internal/core/shim/outbox.go`). The probe then gives up its turn as after a restart, at the same waits. `Forwarded` has a new field for that.
`TestOthersAreServedOnceARegisterThatLostItsProbeHasAnsweredAnotherCell` and `TestAProbeGivesUpItsTurnOnlyIfTheSystemHasPassedOverItsOwnCall` show it.
A shim that saw the restart and then died is [N86](N86-news-of-a-restart-dies-with-its-shim.md).

**Reviewed.** A second model read each way in which a connection ends. The simulator's changed count
excuses only a call from an earlier epoch, at a system without `settle` that has hung up.

A third read the argument for what is still open, and sees no fix left: the two registers show a new shim the same until one more dose leaves. A report that the system answers another cell
is ignored once a later call has been bound, so it can't free two probes.

**Tried again** with [a probe's own trouble](../a-probes-own-trouble.md). A bound of N doses with no entry, in place of probation, only puts this off until the Nth lost reply, and gives a hung register N doses.
Nor does the probe's yielding help, since here the register itself has lost the reply, and every hospital needs that register.

## A probe every three minutes, tried and taken out

The argument above does not say that the cell must wait for ever. So we let a probe at a system without `settle` give up its turn after the longest turn that there is, about three minutes. The cell then needed nobody.
We had also weighed freeing the probe when its shim is lost. A hung register would then get a dose for each restart of its shim, and a lost reply would still stop the cell.

An independent model then paused a register on real processes, and saw a controlled dose leave after each turn: about 19 an hour for each cell by default. The contract holds such doses back, and the simulator's check had had to be loosened for them.
Orders still failed for the three minutes, so this bug stayed open all the same. We took the change out. `TestAHungRegisterGetsOneProbeHoweverLongItHangs` now holds the promise.
If the customer would rather have those late entries than a stop, it is three lines in `reviewProbe`.

**Closed** in format 13 by [each hospital's own credit](../credit.md). `TestOthersAreServedOnceARegisterHasRestartedWhileItsShimWasDown` took the place of the reproduction.
