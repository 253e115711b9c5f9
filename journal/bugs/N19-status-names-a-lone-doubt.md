# N19. The status named an order in doubt that held up no other

**Showed.** `TestEachTokenIsRefusedWhereverItDoesNotBelong` failed: `/v1/status` gave an order's id to pharmacists and admins, with no entry in its trail.

**Cause.** The status had begun to count an order as held up by its own call. It names the call of each holdup, which had been only one that others wait behind.

**Fix.** It names a call only if that holds up more than one order. A lone one is still counted, and `doubts` lists it.

**Test.** That test, unchanged.

**Cost.** None.

**Reviewed.** A second model read the fix, and found nothing. No case was run.
