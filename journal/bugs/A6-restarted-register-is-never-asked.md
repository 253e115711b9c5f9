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

**Still open:** If the register restarts while no shim of it is running, or only the probe's reply is lost, nothing tells the cell that the register
is not hung. Controlled doses then wait until the register is restarted again, or a person settles the probe's call.

**Reviewed.** A second engineer read each way in which a connection ends. What is still open can't be fixed: a new shim sees the same of a register that
has restarted and of one that still hangs, and a shim's restart must free no probe. `unseen_restart_test.go` shows it. The simulator's changed count
excuses only a call from an earlier epoch, at a system without `settle` that has hung up.
