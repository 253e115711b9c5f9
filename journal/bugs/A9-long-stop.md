# A9. A cell that was stopped for over an hour waited for a person, though no machine had rebooted

**Showed.** `stopped-for-two-hours-waits-for-a-person.py`: every process was killed, and two hours later the cell halted for `clock`.

**Cause.** The cell's monotonic clock died with the last process, so only the wall clocks could measure the stop, and they are believed for an hour at most.

**Fix.** With [H1](H1-one-wrong-clock.md), each replica reads its machine's boot-time clock, named by the boot's id. A stop of any length that three of those
bear out is time that passed, even if the third comes only after the cell has halted. Three wall clocks can still deny it, since replicas may share a machine.
After a power cut the halt stays. So it does on other systems than Linux, where every restart counts as a reboot.

**Test.** `TestACellThatWasStoppedForDaysGoesOnByItselfIfThreeMachinesRanOn`, which fails with the planted bug "a restart is taken for a reboot", and
`TestALongStopIsBelievedOnceThreeUptimesBearItOut`. The reproduction holds.

**Cost.** A cell whose machines were frozen while it was stopped now runs behind, like one that was frozen while it ran.

**Tests replaced.** The simulator's scenarios of an outage now reboot the machines' clocks, which is what they had stood for. Their demands are the same.

**Reviewed.** A second model's search under H1 included stops with and without reboots. From reading, a jump of a clock that replicas share is still denied
by three wall clocks. The outage scenarios make the same demands as before.
