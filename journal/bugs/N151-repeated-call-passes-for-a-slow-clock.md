# N151. A call that a restored cell had repeated passed for a slow clock

**Showed.** In a random search in which a restored cell serves before any witness has spoken. Its calls then get ids that the lost history had used. If over a day had been lost,
`unfence` refused whole logs, and told the operator to correct their times.

**Cause.** Every line with the id of the cell's newest call was held against the time at which the cell sent it. The first of the two lines was the lost history's.

**Fix.** Only the last such line is.

**Test.** `TestACallThatARestoredCellRepeatedDaysLaterIsNoSignOfASlowClock`.

**Cost.** None.

**Reviewed.** A second model tried a repeated call that never reached its system, so that the only line is the lost history's (`TestACallThatARestoredCellNeverGotOutIsNoSignOfASlowClock`). It held.
The refusals that were left in the search were another bug, [N161](N161-repeated-bill-passes-for-a-new-order.md), which is fixed. No test was replaced.
