# N1005. A restored cell refused the orders of a hospital that came later

**Found by** an independent model's second test of the operator's tools.

**Showed.** A hospital was moved to a cell that had just been restored. Its earlier orders, and the overrides of its rejected ones, got a final 422, though it had lost nothing.

**Cause.** The fix of [B27](B27-restore-forgets-a-cancellation.md) held every tenant to the cell's lost time.

**Fix.** A tenant notes that time as it arrives, and then goes by only the one that its pages bring, until the cell is fenced again. One that was here for the loss brings it back with it.

**Weighed.** To mark the tenants that the cell has when the fence is lifted. But a cell has no list of those that the hash gives it.

**Cost.** It waits for `upgrade`.

**Test.** `TestACellsLostTimeIsNotThatOfAHospitalWhichCameLater`, which fails without the fix.
