# N1305. An early cancellation stopped an order by a number that it never gave

**Found by** a sweep of 2,500 seeds of `TestAWithdrawalStopsItsDoseAndNoOtherInAnyInterleaving`. [N1010](N1010-second-early-cancellation-is-dropped.md)'s fix brought it in, and no release had it.

**Showed.** DC `2|` and DC `2|3` overtook their order. The innocent `3|4` then failed as cancelled.

**Cause.** The second led from the number 3 to the id 2. The first was then held against the order as if 3 were its id.

**Fix.** A wording matches only by a number that it has.

**Cost.** None.

**Test.** `TestACancellationWithOnlyAnIDGainsNoNumberFromAnother`, and the row "a wording lacks the number" of `TestAnOrderIsOneUnderEachOfItsNumbers`.
