# N1302. A cancellation by a filler's number stopped the order with that placer's number

**Found by** an independent model's test of the clients and connectors.

**Showed.** One patient had `100|101` and `101|`. DC `|101` got AA and stopped the second. The first left.

**Cause.** A number's kind counted only if one side had two numbers, and the order under the id hid every other.

**Fix.** A number that one door has read as two kinds is only a `MayMatch`. That yields to an order which bears the number and surely matches, as it does to a rival.

**Not taken.** To call it no match. A sender may have moved its number to the other field, and its cancellation would then be refused.

**Cost.** It waits for `upgrade`.

**Test.** The row "its id is a number elsewhere" of `TestAnOrderIsOneUnderEachOfItsNumbers`.
