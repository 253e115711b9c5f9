# N885. A cancelled order that is dated ahead is dispensed after a prompt restore

**Open. Found** by an independent model's [test of the fixes of restores](../test-of-the-fixes-of-restores.md). It is what the fix of [B27](B27-restore-forgets-a-cancellation.md) leaves, and 3db4aa1d has it too.

**Shows.** A sender's clock is 2 minutes fast, where 5 are allowed. Its order is cancelled with 200 after the backup. The site is lost, and unfenced before the order's date has come.
The order is delivered again and gets 200, and its dose leaves.

**Cause.** The cancellation went with the lost time. The cell refuses only the new ids that are dated before its fence was lifted, and `endLostTime` does not allow for `orders.ahead`.

**Tried.** Only the fix of B27. By its date, this order can't be told from a new one of the same sender.

**Left to try.** Also refuse an unknown order that is still ahead of the cell's time, and is dated within `ahead` of the lifting. That would refuse a fast sender's new orders for some minutes, and miss a resend that comes after its date.
Or keep the fence until `ahead` has passed since the loss, which lengthens a quick restore.

**Reproduction.** `testdata/known-bugs/run N885`.
