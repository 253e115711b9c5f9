# N158. The runbook's way back to the newer disks could release a second dose

**Showed** in the simulator, on review of [N41](N41-vouched-copy-shares-a-life.md). With no shim as a witness, the three that had forgotten served an order. The other two returned and fenced them.
As step 2 of "A fenced cell" said, the three and every shim were emptied, and the cell started from the two. That order's resend was released again.

**Cause.** The step took for granted that the fenced cell had served nobody. The shims that it empties are the only witnesses to what it had.

**Fix.** The step is only for a cell that has made no call since its restore. Any other keeps its shims' disks, and replays the logs.

**Test.** `TestACellThatServedBeforeItWasFencedGetsTheOrdersOfBothHistoriesFromTheLogs` plays that way in the simulator.
`TestACellThatServedBeforeNewerDisksFencedItIsRecoveredFromTheLogs` takes the runbook's steps with real processes and the real `unfence`. The fix is in the runbook alone, so no test fails if its text is undone.

**Cost.** One more check for the operator.

**Reviewed.** A second model wrote the test with real processes. With the present steps, each system performed each of the two orders once, and both doses counted. With the former step 2 put in their
place, the test failed, because the cabinet released the order that had been served meanwhile a second time.
