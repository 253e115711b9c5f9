# N1307. An early cancellation is refused, and yet stops its order

**Found** by an independent model's test of the fixes at the doors.

**Shows.** One sender has an order with the filler's number F. Another cancels its own order, which also has F, before that has come. It gets AE `other_order`. Its order then comes, and fails as cancelled.

**Cause.** The fix of [N1301](N1301-contradicted-cancellation-gets-aa.md) refuses a cancellation that contradicts an order with one of its numbers, and still keeps it for an order that it does match. Before that fix it got AA.

**Why the fix stays.** As it arrives, this cancellation looks like one that was meant for the first sender's order, whose dose then left after an AA. To drop it would release a dose that its sender wants stopped. Here the dose is rightly stopped, and only the answer misleads.

**Still open.** `testdata/known-bugs/run N1307` shows it.
