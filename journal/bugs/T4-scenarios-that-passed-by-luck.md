# T4. Five of the simulator's scenarios passed by the luck of their eight seeds

**Showed** with `seedsPerScenario` at 120.

**Cause** and **Fix.** Each was traced at the seeds that failed.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestALeaderThatTurnsSlowJustAfterItTookTheLead…` | It hoped that the best placed replica did not lead already. | It moves the lead away first. |
| `TestACellSaysThatItWaitsForABuild…` | The replicas crashed with a checkpoint at the very end of their logs. They had nothing to replay, and rightly served. | It crashes them once every log goes on beyond the checkpoints. |
| `TestACellHaltsWhenNoThreeCanAgree…` | The client first tried the replica that was down, and a checkpoint fell during the formulary's call. The cell rightly halted before the dose that the test waited for. | The order starts just after a checkpoint, at a replica that is up. |
| `TestJitterEverywhereMovesNothing` | The product. Chance kept the leader's best round trips a quarter above a peer's for two seconds, and it handed over. | A leader counts as a little worse than a peer only if it is so by its quickest round trips and sync. |
| `TestAHealthyCellHoldsNoDoseBack` | The product: T7. | See T7. |
| `TestAReplicaThatIsStoppedCleanlyLeavesNoFinishedOrder…`, found later | The follower was told to stop before it had applied the order's end. | It waits for that first. |
| `TestAWrongGuessExcusesOnlyItsOwnHospitalFromTheAudit`, which has one seed | It hoped to escape the one reply in twenty that the simulated cabinet withholds. | Nothing is withheld from the order that it waits for. |

**Test.** The first four scenarios, which pass on 120 seeds each. T7 has the fifth.

**Cost.** A leader that is only a little worse placed hands over up to a second later, and not at all while its quickest round trips are as good as its rival's usual best.

**Tests replaced.** Five of those now build the state that they had hoped for. None has another seed, limit or demand.
`TestAReplicaThatStopsForItsBuildIsNotTakenForDivergedInTheSameTurn` left the digests in the peers' notes true, and hoped that none would be used. It now spoils those too.

**Reviewed.** A second model read the change to each scenario. Each only builds its state, and none has lost a demand or has another limit or seed.

**The run on 120 seeds.** `go test ./internal/lab/sim -scenario-seeds=120 -timeout=0` plays every scenario so. It was begun at 275780e, on a machine too busy to finish it. Of 123 scenarios, 100 passed on all 120. Three failed, and now pass on all 120:

| Test | Seeds that failed | Cause |
| --- | --- | --- |
| `TestALeaderThatIsBehindTheOnePeerWithADigestCatchesUp` | 12 | It had not built its state: see [N33](N33-late-replica-goes-back-a-build.md). |
| `TestJumpsOfTheLeadersCounterThatAreShorter…` | 2 of the 36 that were played | The product: [N153](N153-jump-taken-back-two-at-a-time.md). |
| `TestNoDoseLeavesLateOnTheWordOfOneSlowMachine` | 5 | The product: [N155](N155-first-tick-with-three-clocks.md). |

These 20 were stopped after 24 to 251 runs each, with no failure, and are left to finish: `TestAClientThatWaitsIsAnswered…`, `TestAFloodMoves…`, `TestAHealthyCellHolds…`, `TestNoTaskAgesWhenLinksMend…`, both of `TestOneHo…`,
five of `TestOrdersAre…`, five of `TestOthersAreServed…`, `TestSlowCheckpoints…`, `TestTheLeadAndTheClients…`, `TestTheLeadMovesOnlyOnce…` and `TestWithBillingDownForLonger…`.

**Tests checked.** A third model compared `sim/hunt_test.go` with its text at 275780e. A hunt still has the seeds 1 to 10,000, each taken once, and only plays them on more cores. The new habitat passes over some
of those seeds and adds none, so its bug is no easier to catch. In `testdata/known-bugs/hunt`, two tests are unchanged, and that of N140 is new.
That of N130 is gone with its bug, and passed when it was played again as it stood.
