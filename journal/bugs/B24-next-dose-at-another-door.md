# B24. A next dose at another door got the first one's success

**Showed.** A dose came over HL7. The next came over FHIR with the same id and date, due after the first one's end. It got 200, and nothing left.

**Found by** an independent model's test of the documents' caveats.

**Cause.** Across doors only the starts were compared, and only if both had one.

**Fix.** `App.CheckResend` is told when the first was admitted. The pharmacy refuses as taken a period that shares no moment with the first's, another stated end, and a start that was not yet due at the first's admission.
An end that a door implies is not compared, and one that HL7 gives to the minute, hour or day agrees with the moments that stand for it.

[N360](N360-next-dose-with-another-end.md)'s last case is closed too. A record now says that this build read it, so no earlier build's rule of lateness is tried on it.

**Weighed.** To demand equal periods would refuse true resends. A version of the rules for `Same` would put a mark in every call's id, and `Same` does not know the time of admission.

**Cost.** It waits for `upgrade`, but for N360. Each HL7 or FHIR order stores two more bytes. A message that gives no times at all still can't be told from a resend.

**Test.** `TestTheNextDoseThroughAnotherDoorIsToldByItsTimes`, which also shows the old answers at library 0, and `TestNoEarlierBuildsRuleIsTriedOnThisBuildsRecord`.
