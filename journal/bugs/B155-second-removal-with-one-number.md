# B155. A second removal with the same filler's number was refused

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** A cabinet repeated ORC-3 with each removal under one order. The second got a final AE, and no entry in the register.

**Cause.** ORC-3 was always taken for the movement's own id.

**Fix.** It still is for the first, so stored movements and their names stay good. One of another time or kind goes by a digest of the three, which is looked for first. See [what a number names](../what-a-number-names.md).

**Test.** `TestTwoReportsWithOneNumberAndTwoTimesAreTwoMovements`.
