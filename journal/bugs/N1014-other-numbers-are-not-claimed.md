# N1014. An order from before `upgrade`, or a rebuilt one, is not found by its other numbers

**Open. Found** by an independent model's test of [the names of an order](../names-of-an-order.md). It is what the fix of [N873](N873-cancellation-lacks-a-number.md) leaves.

**Shows.** `P|F` was dispensed before `upgrade`, or in a restore's lost time. DC `|F` then gets AA. In the first case a resend as `|F` is dispensed again, within a day of its date.
An early cancellation from before `upgrade` has claimed nothing either: after DC `P|F` got AA, and the raise, the order `|F` is dispensed.

**Cause.** Only admission at library 2 claims an order's other numbers.

**Weighed.** To claim them at the raise, or in the replay. But earlier builds kept only a digest of all of them together, and the cabinet's log has none, so there is nothing to claim.
To refuse every cancellation that meets no order, for a retention afterwards, would let each early cancellation's dose leave.

**Built, and not kept.** A digest can't be undone, but a guess can be held against it. So a cancellation whose id had no order listed its patient's orders, and looked for one whose digest was that of `ORC-3|F`.
On real processes 6b4191c7 dispensed five orders as `P|F`. The cell was upgraded to that build, and each got DC `|F`:

| The order, or its cancellation | Answer |
| --- | --- |
| Nothing more | `too_late`, which is right |
| The order had a group number in ORC-4 | AA |
| It had a prescription number in RXE-15 | AA |
| Its F had a namespace, which the cancellation left out | AA |
| The cancellation named no patient | AA |

So it mends one case in five, and no rebuilt order. For that, every early cancellation would for ever wait for two more reads before it is stored, and be a read in its patient's trail. A token that may only order could not make them.

**Why no lookup can mend a rebuilt order.** Take two lost times: in one the order was `P|F`, and in the other `P|G`. The backup, the action logs and the shims are the same after both, since no call has a second number.
DC `|F` is too late after the first. After the second it is an early cancellation, which is owed AA. A cell could only refuse both.

**Reproduction.** `testdata/known-bugs/run N1014`.

**Closed** in format 13, where [one key names an order](../one-key.md), and no second number finds one.
