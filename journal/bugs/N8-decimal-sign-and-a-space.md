# N8. `, 5 tablets` was read as five

**Showed.** `, 5 tablets` and `Take . 5 tablets` passed beside a quantity of 5, though either may mean a half.

**Cause.** A comma or a point stayed with its number only if no space came between.

**Fix.** It stays with the number across spaces too, and such a number is no amount that we know. `1,500 mg`, `1/2 tablet` and `1-2 tablets` were
refused already, as `TestNoFractionRangeOrGroupedNumberPassesForItsLastDigits` now holds.

**Test.** `TestNeitherADecimalCommaNorARepetitionGetsATextPast`.

**Cost.** A text such as `Take, 2 tablets` is refused, unless the site lists it.

**Reviewed.** A second model read the pattern of a number, ran no further case, and found nothing.
