# N3083. A death was dated by an old visit's end

**Found** by an independent test of the fixes to the doors.

**Showed.** An A08 whose PV1 was of a closed visit got AA, and stopped nothing.

**Cause.** PV1-45 dated every discharge.

**Fix.** Outside an A03, a death is dated by its event.

**Test.** `TestWhatEachDischargeStops`.
