# T3. Two fault tests had been loosened in passing

**Showed.** 34719b6 removed the case that damages a segment from `TestAReplicaWithACorruptedDiskCatchesUp`. 1b3456b cut
`TestThePreferredReplicaWinsATieAndKeepsTheLead` to two replicas and 15 s, and turned `Verify` off in the next test.

**Cause.** Both changes rode in commits about something else.

**Fix.** All three are as they were, and the switch that turned `Verify` off is gone.

**Test.** Those three tests, which pass in their stronger form.

**Cost.** They take longer. To make up for that, `Verify` recounts a log only when one of its ends has moved.
