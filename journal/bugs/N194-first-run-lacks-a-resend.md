# N194. A resent dose ends its day early if the first of two runs of `unfence` lacked its lines

**Showed.** In a review of [N50](N50-replayed-dose-counts-from-confirm-time.md), whose fixes caused it. A dose left at the end of ten lost hours. The machines were resumed with their memory, and its resend came while
the cell was behind. `unfence` was given logs that had been copied before the dose left, died before it lifted the fence, and was run again with whole logs. The dose counted for 14 hours.

**Cause.** No line showed how far behind the cell was when the resend came, so the first run took the correction back. The second found the resend's lines, and the order kept the date that the cell had given it (`takeOver` in engine/trace.go).
With one run the resend fails, and `reconcile` later dates the dose by its line.

**Fix.** A cell that remembers no call takes nothing back while it holds any task (`hasDatedNoEntry` in engine/confirm.go). It used to overlook the suspended ones. That case was new since fb4d109.

**Test.** `TestAResentDoseCountsForAWholeDayThoughTheFirstRunsLogsLackedItAndTheCellHadMadeNoCall` fails without the fix, and passes at fb4d109.

**Cost.** If such a cell had an order waiting, doses count for longer by the lost time, as they did at fb4d109. That case of N50 is open again. It is part of format 11.

**Tests replaced.** The waiting order's case of `TestTheLostTimeAgesADoseThoughTheCellRemembersNoCall` demanded the cut that is unsafe. It is now the known bug `waiting_order_test.go`, with the same steps and bounds.

**Still open:** the same in a cell that remembers a call, as at fb4d109. `first_run_lacks_a_resend_test.go` shows it. It takes logs that are not whole, though the operator has attested that they are, and a run that dies after its first page.

**An attempt** dated the order by the later of its own date and its line's. The known test passed, but a replay then changed the `admitted_at` of an order that was waiting in the backup, which a client may have seen
(`TestAnOrderThatWasWaitingInTheBackupKeepsItsDateAfterAReplay`, which passes without the attempt). To take nothing back while any order is suspended would undo N50 for nearly every busy cell.
What is left to try is to take the correction back only as the fence is lifted. The cell would have to keep the lag in its state until then, and that was not tried.

**Reviewed.** A second engineer saw the test fail with `hasDatedNoEntry` as it was, and pass with the fix, which can only make a dose count for longer. The moved case has the same steps and bounds, and passed before the fix.
