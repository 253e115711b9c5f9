# B168. A change for tomorrow stopped today's doses

**Found** by an independent test of a0470668.

**Showed.** An XO, a hold or a DC whose ORC-15 was tomorrow got AA, and acted at once.

**Cause.** ORC-15 was read as a start, or not at all.

**Fix.** Such a DC becomes an end that no terms can put off. A change or a hold is refused. If the prescription starts no sooner, the message is made now, since its ORC-15 may only repeat the order's.

**Test.** `TestAMessageForLaterDoesNothingNow`.
