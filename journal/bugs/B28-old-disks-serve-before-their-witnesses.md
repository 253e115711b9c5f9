# B28. Old disks served before any witness had spoken

**Found** by an independent model's test of the limits that the documents admit. Five disks were rolled back, and the shims started some seconds late. Meanwhile a dispensed order read 404, and its cancellation got 200.

**Cause.** The roll call ended after 3 s, even if nobody had answered.

**Fix.** Its time runs from the first shim's answer. To end it at that answer would let a shim with a blank disk speak for those that start a moment later. A cell that is being founded does not wait, since it goes by its charter.

**Cost.** A cell that starts with no shim in reach answers 503 to reads and cancellations too. It could have dispensed nothing. It holds from version 1 of the library.

**Test.** `TestARollCallsTimeRunsFromTheFirstShimsAnswer`.
