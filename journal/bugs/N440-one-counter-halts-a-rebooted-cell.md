# N440. One counter that stood still halts a cell whose other machines have rebooted

**Showed** in the model of time, in the review of [N291](N291-two-counters-pass-for-a-step.md). Four machines reboot in an outage of 20 minutes, and the fifth is frozen through it.
All five wall clocks are then right, and the cell halts with a disputed step. A reboot of all five would have been believed.

**Cause.** The only uptime that the cell knows denies the 20 minutes. The ticks are those of a step of every wall clock, with four reboots and no outage.

**Not fixed.** To believe the walls would end doses early in that other history, and the guarantees excuse that only across a reboot of the whole cell. The halt gives no wrong answer.

**Test.** Two rows of `TestWhatTheCellMakesOfItsClocks` hold the halt, and that it ends when the fifth replica is stopped.

**Why no rule can end the halt.** Take a dose that was admitted 23 hours and 50 minutes before the last tick, and an order for the same patient that comes now. If the outage was real, the dose must have stopped counting over nine minutes ago.
If the walls stepped, it must count for ten more. The log is the same in both, so only 503 is right in both, and the guarantees allow it, since five machines were faulty.

| Other evidence | Why it does not help |
| --- | --- |
| The rebooted machines' uptimes | They show only the time since each boot. The time for which they were off is what is in dispute, and any reboot has over 10 s of it. |
| The shims' and the senders' wall clocks | They can show that the time is right now, but not that it was right before. The cell may have been behind, and then no time has passed. |
| To serve every order that both histories decide alike | Each order's rules would run twice for a day, and reads of doses too. That is a new mode of the engine, for a halt that one command ends. |

**Closed.** The contract now lets a dose count for longer by time that no counters have measured, so the cell serves and the gap ages nothing: see [unmeasured time](../unmeasured-time.md).
