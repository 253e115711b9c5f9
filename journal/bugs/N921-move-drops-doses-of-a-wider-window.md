# N921. A move dropped doses that a widened window counted

**Found** by an independent model's test of the operator's tools.

**Showed.** A move stopped half way, `window` was widened, and the move was run again. The chart was then empty, and 16 units left against a limit of 8.

**Cause.** A cell keeps doses for the retention, but a move brought only those within the window of that moment. The second run did not send that patient again. A hospital that had moved before the widening lacked them too, which the documents excused.

**Fix.** A move brings all that the source still keeps. The destination needed no change, so this does not wait for a version.
A history must fit in one page, and a week's is seven times a day's. So one of over 2 MiB is still cut to its window, rather than keep its hospital from moving. To send a history in parts would end that.

**Cost.** A move copies up to seven times as many doses, by default. They are small beside its records.

**Test.** `TestAWiderWindowCountsTheSameDosesAfterAMove`.
