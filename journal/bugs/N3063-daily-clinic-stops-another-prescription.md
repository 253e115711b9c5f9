# N3063. The 256th outpatient visit stopped all older prescriptions

**Found** by an independent test of the fix for B162.

**Showed.** A patient came to a clinic daily. After nine months a prescription of another visit was stopped, with no notice.

**Cause.** A standing kept 255 cut-offs, and one that stood for the rest by stopping all. The bound was low because each order's record had the whole list.

**Fix.** An order keeps only those that can bear on it, and a narrow cut-off is never folded. The 2,049th in two years is refused. To forget the oldest instead would revive their own visits' prescriptions.

**Test.** `TestNoNumberOfOutpatientVisitsStopsAnothersPrescription`.
