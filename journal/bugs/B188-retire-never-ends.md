# B188. `retire` never ended in a cell that had ever deferred a bill

**Found** by an independent test of a0470668.

**Showed** after one billing outage of 8 s, long since mended. The hospitals left, and every run then failed with "records must be final records".

**Cause** An empty queue begins after all that the cell has ever parked. The page that hands over the rest of the hospitals did not say that it had come that far, so the heir refused it.

**Fix** Every page says so, before `Fill` branches.

**Test** `TestACellThatOnceDeferredABillRetires`.
