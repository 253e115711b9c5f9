# B233. The console overrides `too_soon` blind

**Fixed.** An independent test of a0470668 found it. Two pharmacists overrode two orders, neither saw a figure, and 20 units left within 7 s.

**Cause.** The outlook had nothing about the course, so the console printed a fixed sentence, saw no change in it, and sent no `up_to`.

**Fix.** The outlook has the times of the doses that are too near. The console shows their number, the latest and the day's total, and sends that number as `up_to`, which the rules already heeded.
The outlook also says if the prescription is held or complete, and the console then does not spend the order's one override.

**Test.** `TestAnOverrideOfTooSoonShowsWhatHasLeftMeanwhileInChromium`.
