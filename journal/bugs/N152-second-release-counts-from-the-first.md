# N152. A second release under the same call id counted from the first

**Showed.** In the search of [N151](N151-repeated-call-passes-for-a-slow-clock.md). A restored cell served a resend before any witness had spoken, 19 hours after the forgotten release, and its call got the same id.
The cell was then restored from a backup that had the first. The replay raised the incident, but the second dose counted for only five hours.

**Cause.** A repeat was dated by its order's admission, as suits a system that performs one call twice.

**Fix.** A replay gives the time of a repeated call's last line too, and the repeats count from then.

**Test.** `TestASecondReleaseUnderTheSameIDCountsForItsOwnDayAfterAnotherRestore`.

**Cost.** Evidence has one more field, within format 10.

**Reviewed.** A second model found that a repeat which `reconcile` finds still stopped counting early: see [N160](N160-reconciled-repeat-ends-its-day-early.md), which is fixed. No test was replaced.
