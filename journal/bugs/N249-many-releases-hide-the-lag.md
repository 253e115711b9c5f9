# N249. Over a thousand unanswered releases hide how far a resumed cell was behind

**Closed by [the second model of time](../time-by-agreement.md).** No lag is inferred from the logs any more, and a move carries its source's shelter. `TestAnUnbilledDoseDoesNotEndEarlyThoughAThousandLaterReleasesLeftNoCopy` is the reproduction. It now also demands that the copy is taken at once, and that the dose ends on time. The rest of this file is about the first model.

**Showed.** With real engines and the real `unfence`, and not with processes. It is the second part of [N200](N200-dose-of-a-hospital-that-left.md), but 1,024 later releases for the hospital that had left were performed,
and had no reply when the cell was fenced. The dose before them ended its day early in the new cell, in 6 sequences of 6. With 1,023 it did not.

**Found by** the model that tested N200's second fix, which did not cause it.

**Cause.** `unfence` sends the last 1,024 such lines (`maxUnlisted` in operator/lag.go). Orders with no reply leave no copy, and push out the one line that has one. Up to 8,192 calls may be out by default.

**Was still open:** `many_releases_left_no_copy_test.go` shows it. No fix was tried in code. To send 8,192 lines could pass an entry's limit of 512 KiB, unless they went in pages. To keep the correction whenever a line is dropped
would stop the new cell for a day after most such restores of a busy hospital.

**The second model was reviewed** by a model that did not write it: see [the review](../time-by-agreement.md#the-review). It ran this bug's test, and the independent checker's restore from slow logs, which held. It tried no new history of this kind.
