# B138. Under `total`, a link had no place in the order

An independent test of a0470668 found it, on real processes.

**How it showed.** Position 2 was rejected for the linked id's doses, and position 3 as for another patient.

**Cause.** `lastSettled` missed tasks that were decided and waited to end.

**Fix.** `lastSettled` is gone. See [the design](../one-place-for-each-change.md).

**Test.** `TestFreshSeedsOfAWard`, whose serial run now works out each order's links, and `TestAnOrderGoesByTheLinksOfItsPositionWhateverComesLater`.
