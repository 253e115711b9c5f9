# B137. A dose left on old terms and new links

An independent test of a0470668 found it, on real processes.

**How it showed.** A waiting order was over its limit. Its prescription was ended, and then the ids were unlinked. The order was checked again and dispensed, which no serial order allows.

**Cause.** New terms came after the waiting order, and the later unlink was put before it.

**Fix.** Links have the rule of terms. See [the design](../one-place-for-each-change.md).

**Test.** `TestAnOrderThatWaitsIsNotCheckedAgainAfterAnUnlink`.
