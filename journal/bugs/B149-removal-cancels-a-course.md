# B149. One removal cancelled the rest of a course

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** A removal gave a course's number as its `order_id`. Every later dose of the course failed as `cancelled`.

**Cause.** The removal stored an ordinary cancellation, which a dose takes for its course's.

**Fix.** It stores a bar, which stops only an order with that id that fits it. A prescription for one dose does the same. See [what a number names](../what-a-number-names.md).

**Test.** `TestARemovalCancelsNoOtherDoseOfItsCourse` and `TestAPrescriptionForOneDoseAndARemovalBarOnlyTheirOwnOrders`.
