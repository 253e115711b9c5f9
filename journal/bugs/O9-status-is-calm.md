# O9. `unidose status` exited with 0 while orders were not getting through

**Showed.** `status-is-0-while-every-order-fails.py`: every formulary reply was bad, and every order failed. `status-calm-while-orders-queue.py`: over
5,000 orders waited for a busy formulary. The exit status was 0 in both.

**Cause.** The engine listed only known causes. It left out an order that waited for a busy system or for its own call, and never saw one that failed
at once.

**Fix.** It goes by the symptoms. Every order that has waited for longer than a call may take is counted, under the system or call that its wait leads
to. `/v1/status` also has `failing` while most of the orders that ended in the last five seconds failed.

**Test.** `TestStatusIsCalmUntilOrdersFailAndThenSaysWhy` in `e2e`,
`TestASystemThatIsOnlyBusyIsAHoldup`, `TestOrdersAreFailingWhileMostOfThoseThatEndedLatelyFailed` and
`TestACellWhoseOrdersAreNotGettingThroughSaysWhy`.

**Cost.** `status` now exits with 1 for as long as even one order is in doubt. `/v1/status` has the new fields `failing` and `holdups[].slow`.

**Tests replaced.** `TestACallInDoubtIsAHoldupOnlyOnceOthersWaitBehindIt` asserted the omission, and is now
`TestACallInDoubtHoldsUpItsOwnOrderAndThoseBehindIt`. `TestALostProbeIsNamedAsWhatHoldsEveryoneUp` counts the orders in doubt too.

**Reviewed.** A second model read `Holdups` and `Failing` in the engine, and found nothing. The replaced tests hold the new lists exactly.
