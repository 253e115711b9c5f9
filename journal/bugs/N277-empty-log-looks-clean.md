# N277. `reconcile` said the same of an empty file as of a whole, clean log

**Showed.** On real processes. The daily `reconcile` of a file that a failed copy had left empty printed five zeros, as it does on a good day.

**Cause.** The survey knew which answered calls the log lacked, but only `--void-absent` asked.

**Fix.** `reconcile` and `unfence` print how many lines they read, and how many are of calls that a cell remembers. `reconcile` warns of the calls that were answered before it began and that the log lacks, and names the first with its time.
`unfence` refused such a log already.

**Weighed.** It is a warning, and the status stays 0. An honest copy of a busy system's log always lacks the calls since it was made, and only the operator knows when that was. The time of the first tells the two apart.
Calls that are answered while the command runs are not counted, or even the system's own file would be warned of.

**Test.** `TestReconcileSaysHowMuchOfALogItReadHoweverThatWasSaved`.

**A second model's review.** An empty log, and one of blank lines, were refused by `reconcile --void-absent` and by `unfence`, which named a call that the log lacked.
No test held `unfence`'s counts, so `TestAReplaySaysHowMuchOfALogItReadHoweverThatWasSaved` now does.
