# N268. The simulator's check of time overlooked what a slewed correction shelters

**Showed.** With the seed 248694052100252 at 8b8df6bf, one of 30,000: "cell a takes a task to be 6m59s older than it is". Two slow clocks had left the cell 13 minutes behind after a power cut.
It then stopped for 116 hours with no reboot, and its next tick slewed by a thousandth of that.

**Found by** the run of fresh seeds.

**Cause.** The cell recorded that slew as a correction, so it aged nothing (`noteSlew` and `before` in package engine). The check passed over slewed corrections, and its slack had room only for the slew of a running cell.
The product was not at fault.

**Fix.** The check credits a thousandth of any step of over 10 s that a slewed correction covers, which is what the engine shelters. A slew with no such correction gets no credit.

**Test.** The seed passes, and fails as before if `noteSlew` records nothing.

**Tests replaced.** That comparison in `checkTime`, as above.

**Cost.** None.

**Reviewed.** A second model replayed the seed. It fails with the old check, passes with the new one, and fails again if `noteSlew` records nothing. The old check was wrong: 6m59s is a thousandth of the stop,
which `before` takes off for windows and retention. No correction shelters a deadline, but this stop had outlasted every deadline anyway. The credit is no more than `before` gives, and the bound on the cell's lead and
the audit's window are unchanged. The scenarios of clocks and 400 other seeds raised no false alarm. By reading, the old one remains possible in a cell that has forgotten its history, since `checkCorrections` credits it nothing.
The planted bugs were not run again, and no scenario pins this case.
