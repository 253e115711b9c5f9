# N152. A second release under the same call id counted from the first

**Showed.** In the search of [N151](N151-repeated-call-passes-for-a-slow-clock.md). A restored cell served a resend before any witness had spoken, 19 hours after the forgotten release, and its call got the same id.
The cell was then restored from a backup that had the first. The replay raised the incident, but the second dose counted for only five hours.

**Cause.** A repeat was dated by its order's admission, as suits a system that performs one call twice.

**Fix.** A replay gives the time of a repeated call's last line too, and the repeats count from then.

**Test.** `TestASecondReleaseUnderTheSameIDCountsForItsOwnDayAfterAnotherRestore`.

**Cost.** Evidence has one more field, within format 10. `reconcile` does not give it, so a repeat that it finds still counts from its order's admission.
