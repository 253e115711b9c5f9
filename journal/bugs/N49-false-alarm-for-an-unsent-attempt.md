# N49. `performed_but_void` was raised for a dose that had left

**Showed.** In a review of [A7](A7-dose-that-never-left.md). A call was wrongly voided, its late reply could not be read, and a person then rightly resolved it as performed.
Evidence that the log lacked the resolved attempt said that the patient had no dose.

**Cause.** That person's word is filed under the next attempt, which is never sent. The log has the call under the first.

**Fix.** An attempt that was never sent is borne out by a readable reply to an earlier one that agrees with the person. `reconcile` shows the cell such replies first.
If the log has neither attempt, or says otherwise than the person, the incident is still raised.

**Test.** `TestAnAttemptThatWasNeverSentIsBorneOutByTheOneThatItStoodFor`.

**Cost.** None. As before, the wrong void is an incident of its own, and counts the dose once more, which is the safer mistake.

**Reviewed.** A second model read `stoodForAnother` and its test, and found nothing. No test was replaced.
