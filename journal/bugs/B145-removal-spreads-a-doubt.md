# B145. A removal spread a doubt to another bin

**Found** by an independent test of a0470668.

**Showed** when a nurse took a dose at a second cabinet, for an order whose call was in doubt. That bin then released 40 controlled doses, and none got its entry.

**Cause** The removal waited for the order at the head of its own bin's register lane. Releases are held back only for a doubt in that lane itself.

**Fix** A movement names no lane. See [the design](../movements-hold-nothing.md).

**Test** `TestARemovalThatWaitsForAnOrderInDoubtHoldsUpNoOtherBin`.
