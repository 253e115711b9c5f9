# T3. Two fault tests had been loosened in passing

**Showed.** 34719b6 removed the case that damages a segment from `TestAReplicaWithACorruptedDiskCatchesUp`. 1b3456b cut
`TestThePreferredReplicaWinsATieAndKeepsTheLead` to two replicas and 15 s, and turned `Verify` off in the next test.

**Cause.** Both changes rode in commits about something else.

**Fix.** All three are as they were.

**Test.** Those three tests, which pass in their stronger form.

**Cost.** They take longer. To make up for that, `Verify` recounts a log only when one of its ends has moved.

**Reviewed.** A second model compared the first two tests with their text before those commits, and they are the same. The switch that turns `Verify` off has
come back for D6's new tests of a hung leader alone, which take 8 s with it and over 100 s without.

**Checked again.** A model that wrote none of them read every test and checker that lost a line between 89678f9 and 275780e. Two had become weaker, and are restored.

- The planted bug "a lifted fence brings no forgotten order back" had grown while it followed the code that it patches (a3825ed). It also passed over expired orders that the cell still held,
  so the simulator could have caught it for that. It again drops only forgotten orders, and the first run of its hunt catches it.
- The known bug's test for [N63](N63-fast-leader-speaks-for-a-peer.md) had changed its case, where it should have added one.

No other has an easier limit, timing, workload or seed. Those that changed in substance have a note, in [T5](T5-skipped-sync-tests.md), [C13](C13-woken-shim.md), [O11](O11-client-hangs-up.md),
[N57](N57-guess-that-passed-for-the-log.md), [N69](N69-checker-resends-another-date.md) and [N89](N89-history-steps-back.md). Of the rest:

| What lost lines | Why it is as strict |
| --- | --- |
| `engine/window_test.go` (O1, O12, N91) | Only its rig changed, and that has its old drug, replies and windows unless a test sets others. |
| `sim/hunt_test.go`, and the four other planted bugs that were edited | One scenario was added, for a new bug. The 10,000 seeds and the habitats are the same, and each edit makes the same mistake. |
| The known bugs' tests for C13, N58 and O12 (`first_flood_test.go`) | They are ordinary tests now, word for word. |
| Those for N15, N16, N52, N56, N59, N60, and C2's 50 dropped bills | An ordinary test has each one's case, and asks as much or more. |
| That for N51 | It gives `--whole-since`. Without that the replay is refused, which N109's test demands. |
| That for N68, and `sim/corrections.go` | It looked only for a count that is gone. What was counted now fails the run, but for the time that no cell could tell from a debt. |
| `sim/probation.go`, `replay.go` and `tasks.go` (N85, N95, N125) | Each excuses one more case, which its entry shows to be right. No limit moved. |
| `pharmacychaos/audit.go` and `traffic.go` (T1) | Without `--overload`, an unfinished order still fails the run. |

**Checked once more,** from 4d6f7d2 to fb4d109, by the names of the tests that are gone. Each is under **Tests replaced** in a reviewed entry, by its name or with its kind, but for these three.

| Test | What became of it |
| --- | --- |
| `TestNoDoorSaysThatNothingLeftIfTheCabinetReleasedTheDose` | It tested the words for a rejected order whose dose had left. [R3](R3-released-order-rejected.md) removed that state and those words, and its tests demand that such an order is dispensed. |
| `TestALapsedOrderIsRefusedUnlessItIsAResend` | It is `TestAnOrderThatCanOnlyBeAResendIsNeverAdmitted`, with one field renamed (A2). |
| `TestCallsThatTheirOwnShimNeverForwardedAreNotRepeatedVoids` | It is `TestCallsThatTheirOwnShimNeverForwardedAreMadeAgainAtOnce`, word for word (C1). |

**CI's steps were checked** by a model that had not changed them, when the race detector left the simulations (7655d2a8), by reading and with `go test -list`. Every package is in one of the two lists of `scripts/test`.
Only `TestFreshSeeds` and the serial check read `-seeds`, and only the planted bugs read `-plant`, so the simulator's step still has them all, with 3,000 seeds. The simulator's other tests run in the test step,
with their 8 or 25 seeds. All that is gone is their second run, under the detector: one of those 8 again, and 3 fresh seeds of the replay test.
The cores start no goroutine and change no package variable, and `TestFreshSeeds` still runs them side by side under the detector. It had lost the simulations of an application with a `Stamp`,
and the kit's watch on changed requests, which its runs share. Those tests are under it again. They took 130 s on five busy cores.
