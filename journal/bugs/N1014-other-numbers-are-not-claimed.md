# N1014. An order from before `upgrade`, or a rebuilt one, is not found by its other numbers

**Open. Found** by an independent model's test of [the names of an order](../names-of-an-order.md). It is what the fix of [N873](N873-cancellation-lacks-a-number.md) leaves.

**Shows.** `P|F` was dispensed before `upgrade`, or in a restore's lost time. DC `|F` then gets AA. In the first case a resend as `|F` is dispensed again, within a day of its date.

**Cause.** Only admission at library 2 claims an order's other numbers.

**Weighed.** To claim them at the raise, or in the replay. But earlier builds kept only a digest of all of them together, and the cabinet's log has none, so there is nothing to claim.
To refuse every cancellation that meets no order, for a retention afterwards, would let each early cancellation's dose leave.

**Reproduction.** `testdata/known-bugs/run N1014`.
