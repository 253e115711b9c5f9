# N247. Where a site had moved the quantity, RXE-11 was passed over

**Showed.** A site read the quantity from RXE-3, or from a Z segment. A message had a bare 10 there, no RXE-10, and mg or mL in RXE-11. Ten items were released.

**Found by** the model that tested the doors, with real processes.

**Cause.** RXE-11 was only checked to be a known unit. RXE-5, RXO-4 and RXO-12 are also held against a quantity that has no unit.

**Fix.** RXE-5 and RXE-11 now share one reader. The refusal stops only a new order, whichever field causes it, so a resend gets its record even with no digest.

**Test.** `TestABareQuantityThatASiteHasMovedMayBeInTheDispenseUnits` fails without the fix. The testing model's script now sees all three orders refused.

**Cost.** None.

**Reviewed.** A model that did not write the fix saw its test and the first case fail without it, and pass with it. On real processes, 84 orders with various units were sent before and after an upgrade.
The only six that are newly refused have a bare, moved quantity beside mg or mL in RXE-11. Each order that had left got its record when it was resent, also with a changed text.
