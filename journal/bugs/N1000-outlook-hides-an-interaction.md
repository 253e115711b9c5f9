# N1000. The outlook of an override hid an interaction that the rules count

**Found by** an independent model's second test of clients and connectors.

**Showed.** A formulary padded its codes. An order was rejected for an interaction, and the `GET` of its override said that nothing interacts. The console's override then consented to none, and was rejected for good.

**Cause.** The fix of B7 taught the rules a code's other spellings, and not the outlook.

**Fix.** The outlook reads the same two lists.

**Cost.** None.

**Test.** `TestTheOutlookOfAnOverrideHasEachInteractionThatTheRulesCount`, which fails without the fix.
