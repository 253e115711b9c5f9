# N133. The audit failed a correct run whose date was in lower case

**Showed.** In a test of the audit against [F10](F10-lower-case-date.md)'s fix. An order that was sent with `2027-01-04t08:00:00z`, and rightly dispensed, broke promises 4 and 5: `wrong_order` and `refused_but_called`.

**Cause.** Since F10 a record shows `T` and `Z` in upper case. The audit compares two spellings by their instants, but could not parse the one that was sent.

**Fix.** It parses a date in upper case, as the cell does.

**Test.** `TestCorrectRunsPass`, in its row "a date in lower case".

**Cost.** None.

**Reviewed.** A second model read the fix and ran its test, and found nothing. No test was replaced.

A third model sent such a date to a real cell, where the order was dispensed. The audit was not run on it.
