# B79. A call that its mapping could not word waited for ever

**Found by** an independent model's test of the connectors.

**Showed.** An application had an optional field in a query. A task without it had charged a card, and then stayed `pending`, with no doubt to resolve.

**Cause.** The lasting failure was reported as a refusal, and so was tried again without end.

**Fix.** It is now reported as an exchange with no reply, which makes a doubt. A call whose vote has a deadline is still refused, since its task fails by itself and needs nobody.
The mapping's check warns of such a field. To refuse the mapping would stop a site whose requests always have it, and would miss an empty value or `..`.

**Tests.** `TestAVendorGetsEachSendingOnceAndARedeliveryHasTheSameBytes` pinned the refusal, and now has both cases. It and `TestAnOptionalFieldInAPathIsWarnedOf` fail without the fix.

**Cost.** After the mapping is mended, a person must resolve the call, where it would have gone on by itself.
