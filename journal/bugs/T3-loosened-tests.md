# T3. Two fault tests had been loosened in passing

**Showed.** 34719b6 removed the case that damages a segment from `TestAReplicaWithACorruptedDiskCatchesUp`. 1b3456b cut
`TestThePreferredReplicaWinsATieAndKeepsTheLead` to two replicas and 15 s, and turned `Verify` off in the next test.

**Cause.** Both changes rode in commits about something else.

**Fix.** All three are as they were.

**Test.** Those three tests, which pass in their stronger form.

**Cost.** They take longer. To make up for that, `Verify` recounts a log only when one of its ends has moved.

**Reviewed.** A second engineer compared the first two tests with their text before those commits, and they are the same. The switch that turns `Verify` off has
come back for D6's new tests of a hung leader alone, which take 8 s with it and over 100 s without.
