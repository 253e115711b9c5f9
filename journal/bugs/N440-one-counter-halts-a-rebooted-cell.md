# N440. One counter that stood still halts a cell whose other machines have rebooted

**Showed** in the model of time, in the review of [N291](N291-two-counters-pass-for-a-step.md). Four machines reboot in an outage of 20 minutes, and the fifth is frozen through it.
All five wall clocks are then right, and the cell halts with a disputed step. A reboot of all five would have been believed.

**Cause.** The only uptime that the cell knows denies the 20 minutes. The ticks are those of a step of every wall clock, with four reboots and no outage.

**Not fixed.** To believe the walls would end doses early in that other history, and the guarantees excuse that only across a reboot of the whole cell. The halt gives no wrong answer.

**Test.** Two rows of `TestWhatTheCellMakesOfItsClocks` hold the halt, and that it ends when the fifth replica is stopped.
