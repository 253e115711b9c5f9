# N3097. A merge that told of a death was refused whole

**Found** by an independent test of the fixes to the doors.

**Showed.** Its PID-3 listed the former number too, and neither the link nor the death was made.

**Cause.** The death's reader did not pass over MRG's number.

**Fix.** It does, and MSH-7 dates a death that has no EVN.

**Test.** `TestWhatEachDischargeStops`.
