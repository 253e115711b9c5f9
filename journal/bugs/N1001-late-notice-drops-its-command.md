# N1001. On slow disks a cancellation in enhanced mode was never stored

**Found by** an independent model's second test of clients and connectors.

**Showed.** With syncs of 2.2 s, the DC of a rejected order got CR ten times of ten, and an override then dispensed it. We had left the CR as harmless, in the belief that the cancellation commits all the same.

**Cause.** A command about a stored record follows a notice. A request with no wait is given 2 s, and when the notice took longer the command was never proposed. An override with no wait met the same.

**Fix.** A notice only saves time, so its command now follows whatever became of it. And the HL7 door tries once more, with the usual wait, if a sending with no wait has run out of time.

**Weighed.** To give every command 10 s. A client that asks for no wait would then take that long to leave a replica that is cut off.

**Cost.** At such a replica a CR can take 14 s, about as long as an AR does.

**Test.** `TestACommandFollowsANoticeThatIsLate` and `TestASlowCellIsGivenLongerThanEnhancedModeWouldWait`, which fail without the fix.
