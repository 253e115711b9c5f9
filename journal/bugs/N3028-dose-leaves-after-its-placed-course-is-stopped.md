# N3028. Doses left after their course's stop got 200, if the course had a record

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** Doses named their course by its resource id or its filler's number. The course's own request had been placed. Its stop got 200, and they left.

**Cause.** A cancellation's other names were dropped whenever its id had an order, since a dose may share a number with its course.

**Fix.** They are dropped only if that order has a course of its own. A resource's id is never dropped. See [what a number names](../what-a-number-names.md).

**Test.** `TestACourseIsStoppedByAnyOfItsNamesWhateverBecameOfItsOwnOrder` and `TestADosesCancellationSparesTheCourseThatSharesItsOtherNumber`.
