# C1. A call that was voided again and again stopped every dose

**Showed.** `voided-probe-stops-every-dose.py`: the cabinet's connection broke for 13 s, and long afterwards another hospital's order failed. In
`one-unanswered-call-stops-every-dose.py` one dropped call was enough.

**Cause.** A call was stopped at its fifth void, and waited for a person. It stayed its system's probe meanwhile, and so did each retry before that.

**Fix.** The limit on voids and the incident `repeated_voids` are gone. An attempt is left alone for 0, 1, 2 and then always 4 times `timing.call`
before it is settled. For a dose that can still fail the unit is at least a tenth of the deadline, so a thief with a shim's key still gets four voids
at most. An attempt that follows a settled void waits for its system's turn, but does not use it up, though it is still the probe of the register. A
cabinet's probe that is neither answered nor settled gives up its turn, as in [C6](C6-stuck-probe-stops-controlled-doses.md). A run of voids is kept
as one entry, so that the task does not grow.

**Test.** `TestACallIsMadeAgainHoweverOftenItIsVoidAndProofOfAnyAttemptStillCounts`, `TestAnAttemptAfterAVoidDoesNotUseUpItsSystemsTurn`,
`TestAThiefWithAShimsKeyGetsFourVoidsOfADoseBeforeItsDeadline` and `TestACabinetThatNeitherAnswersNorSettlesItsProbeGetsAnother`.

**Cost.** A second attempt now waits `timing.call` before it is settled, or a tenth of the deadline. A thief with the key of billing's or the
register's shim can have a call repeated every 12 s, until the true reply comes. `repeated_voids` has left the API, and `Settled` has a new field.

**Tests replaced.** `TestRepeatedVoidsStopACallUntilAPersonResolvesIt` asserted the stop: the first and third tests above replace it.
`TestACallThatSettleKeepsVoidingIsGivenEverLonger` holds the new waits under a new name. `TestBillingThatSettlesButPerformsNothingIsSeldomProbed`
allowed three orders that need a person, and now allows none. The simulator no longer excuses or resolves `repeated_voids`, and does not count a retry
as a probe of its own system.

**Reviewed.** A second model worked through the waits: a fifth void can't come before 1.1 deadlines, as SECURITY.md says. A folded void is still
found by a late reply, and `reconcile` shows the cell any performed attempt that it does not list. The replaced tests are as strict.
