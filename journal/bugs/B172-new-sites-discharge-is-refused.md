# B172. A new site's discharge got a final refusal

**Found** by an independent test of a0470668.

**Showed.** Before `settings --apply`, its ADT got AE, and was lost. Its DC fared no better.

**Cause.** The profile was asked of the former hospital first.

**Fix.** Both get AR until the site is applied.

**Test.** `TestANewSitesStopsAreKeptByTheirSenderUntilItIsApplied`.
