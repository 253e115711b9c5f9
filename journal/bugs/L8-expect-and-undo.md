# L8. The guide's way to undo a call was a fault

**Showed** in `expect_and_undo_test.go`. The seat was never released.

**Cause** `Expect(false)` was ignored after `Expect(true)`, and a later call to that system took the expected one for a call made out of order.

**Fix** In both places a call that was only expected, and has never been made, is dropped as a planned one is.

**Test** `TestAnExpectedCallMayBeLeftOutForALaterOneToItsSystem`.

**Cost** Rules that do make two calls out of order now meet their fault at the second, even if they had expected it.

**Tests replaced** The case "is listed first" of `TestAMistakeFailsOnlyItsOwnTaskAndSendsNothing` wanted a fault as soon as a later call was made after an
expected one, which is this bug. `TestACallThatWasPassedOverIsNeverSent` has the same rules, and wants the fault, with the earlier call unsent, once they really make it.

**Reviewed.** A second model ran an application that leaves out an expected call through the simulator, with L10. The replaced case was this bug, but it was also the only test of the fault
"is listed first". `TestNoCallPassesAnEarlierOneThatAnotherRunOfTheRulesMade` now has that.

A third model ran rules that follow a random list of steps in each request through 100 seeds of the simulator, and found nothing. The steps were `Do`, `Start`, `Wait` and both kinds of `Expect` for six calls,
three of them to one system and one deferrable, with reads and writes of both kinds of table, `Commit`, `Reject` and early returns.
