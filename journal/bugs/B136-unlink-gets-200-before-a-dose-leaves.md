# B136. An unlink and a discharge got 200 before a dose left

An independent test of a0470668 found it, on real processes.

**How it showed.** An order for `wrong` was at the cabinet under the prescription of `right`. The unlink of `right` and its discharge both got 200, and the dose left afterwards.

**Cause.** The search for unsettled tasks went through the ids that were linked now, and not those that tasks went by.

**Fix.** `subjects.Readers` finds the tasks that go by a link to an id. The 202, discharges and amendments all use it.

**Test.** `TestAnUnlinkAndADischargeReachAnOrderThatGoesByTheFormerLink`.
