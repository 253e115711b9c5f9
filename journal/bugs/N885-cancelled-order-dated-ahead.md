# N885. A cancelled order that is dated ahead is dispensed after a prompt restore

**Fixed. Found** by an independent model's [test of the fixes of restores](../test-of-the-fixes-of-restores.md). It is what the fix of [B27](B27-restore-forgets-a-cancellation.md) leaves, and 3db4aa1d has it too.

**Shows.** A sender's clock is 2 minutes fast, where 5 are allowed. Its order is cancelled with 200 after the backup. The site is lost, and unfenced before the order's date has come.
The order is delivered again and gets 200, and its dose leaves.

**Cause.** The cancellation went with the lost time. The cell refuses only the new ids that are dated before its fence was lifted, and `endLostTime` does not allow for `orders.ahead`.

**Tried, and taken out.** The commit "Allow for a sender's clock after a restore" took the lead of a resend's MSH-7 off its date. That caught only HL7 resends that are stamped anew, and it [refused rightly dated new orders](N1251-fast-msh-7-refused-a-new-order.md).

**Why no more can be done.** Let the loss be at L, the lifting at U, and a date D lie after U but within `ahead` of L. In one history a fast sender's order with that date is cancelled before L, and is delivered again at D. In another, a right sender writes the same order at D.
The backup, the action logs, the bytes and their time of arrival are the same in both. So no cell can refuse the first and serve the second. There are only three ways out:

| Way | What it gives up |
| --- | --- |
| Refuse every unknown order that is dated within `ahead` of the loss. | An order that is dated after `unfence` is served. Every ward would get final refusals for up to 5 more minutes. |
| Keep the fence for that long. | The same minutes, for all hospitals, and `unfence` would no longer let a cell serve. |
| Refuse only an order that is still ahead when it arrives. | It refuses a fast sender's new orders, and the same resend a little later still leaves. |

There is no such D once `ahead` has passed between the loss and the lifting, which it has in all but a scripted restore. So the promise to serve was kept.

**Closed.** A fenced cell now waits out [the horizon](../horizon.md), which is the second way above. `TestNoOrderOfTheLostTimeLeavesAgainWhateverTheLogsLack` holds it.
