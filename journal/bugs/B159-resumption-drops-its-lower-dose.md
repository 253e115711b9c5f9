# B159. A resumption dropped its lower dose

**Found** by an independent test of a0470668.

**Showed.** An RL whose RXE said 1 got AA, and 4 tablets left.

**Cause.** Only its ORC was read.

**Fix.** A resumption that has its whole order sets those terms, in the same command as its status. Part of an order, or a pharmacist's, must agree with the prescription, or nothing is resumed.

**Test.** `TestNoMessageGetsAAWhileItsStricterTermsAreDropped`, `TestAHoldOrAResumptionMayRestateItsOrder`.
