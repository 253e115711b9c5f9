# N810. A late lookup made `unfence` refuse whole logs

**Showed** at the simulator's seed 46037436650006. `unfence` said that the cabinet's log lacked the call before a bill, and the cell stayed fenced. No dose was lost or doubled.

**Cause.** A vendor's proxy held an order's second attempt at the formulary for nearly 4 s, and it was performed between the cabinet's call and the bill.
That gap was longer than the seed's ids stay taken. So the line passed for a call made again, which begins a new life of the id. Abandoned attempts were left out only after that split.

**The first fix** asked, at each gap, whether the later lines repeat a call once the abandoned attempts are left out. A review found that it mended only half.
The abandoned line still took part in measuring the gaps, so one that fell between two true lives of an id could halve their gap, and join them.

**Fix.** Abandoned attempts are left out before the lines are split, and not after. That is less code than before the bug, and costs nothing.

**Test.** `TestALookupThatWasGivenUpNeitherBeginsALifeNorJoinsTwo` failed without the fix. The seed is kept, and so is 259584221987598, the one failure among 30,000.
Both showed the bug on a build with other timing, which never landed. On this one they pass without the fix too, so they do not guard it.

**Two leads, read and not changed.** A quiet register's log that begins with a forgotten entry is taken for one that skips. So is a deferred bill's whose release is older than the cabinet's log.
Both are just what a missing first file looks like, so to let them pass would be a guess. Fetching the logs from further back ends either refusal.
