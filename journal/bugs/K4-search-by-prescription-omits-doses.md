# K4. FHIR's search by prescription omitted doses

**Fixed.** It was a known limit, and an independent test of a0470668 showed it on real processes.

**Showed.** The search gave 1 of 3 doses, with a 200. With no profile it gave none.

**Cause.** It listed only the orders of the prescription's own patient id, and only where there was a profile.

**Fix.** It lists removals too, under every id that the patient has or had, at any hospital. A dose that only an incident shows is still found only by patient. See [what a number names](../what-a-number-names.md).

**Test.** `TestASearchForDispensesHasTheRemovalsAndEveryID`.
