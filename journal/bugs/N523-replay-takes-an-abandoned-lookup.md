# N523. A replay gave an order the reply of a lookup that it had given up

**Showed.** In two seeds a record had another formulary `ref` after a restore. Had the formulary changed between the two replies, the order could have been billed otherwise.

**Cause.** A replay took the last line of a read-only call before the order acted. With `repeatable`, an attempt that was given up can be performed after the next one.

**Fix.** Such a line is dropped as the order's lines are gathered, so the checks of what it owes don't see it either.

**Test.** `TestAReplayedOrderGoesByItsLastAttemptAtARepeatedLookup`.

**It showed again** at seed 205220368042059. The formulary's clock was 0.2 s ahead, so the attempt that the order went by seemed to follow its dose, and the one before was taken.
Within one history the attempts' numbers now decide, and no clock does. The seed is kept.
