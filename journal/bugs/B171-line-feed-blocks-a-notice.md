# B171. A line feed in a note blocked a discharge or a removal

**Found** by an independent test of a0470668.

**Showed.** The message got a final AE, and doses went on.

**Cause.** Any damage refused a notice whole.

**Fix.** Damage that can hide nothing which is read does no harm. Otherwise the answer is AE, and a discharge whose own fields are whole is still made.

**Test.** `TestADamagedDischargeIsMadeUnlessWhatItReadsIsBroken`, `TestWhatEachDischargeStops`.
