# N872. A resend at another door was taken if its dose ended when it started

**Showed.** TQ1-7 and TQ1-8 were one moment, and the FHIR resend had the same two times in `validityPeriod`. It was refused as taken, in either order. [B24](B24-next-dose-at-another-door.md)'s fix brought this in.

**Found by** an independent model's test of the doors' fixes.

**Cause.** A door lengthens such a dosing to 5 minutes, but not a `validityPeriod`. That end was compared as if the sender had stated it.

**Fix.** A period of exactly 5 minutes may have been stated to end at its start or at its end. Either may agree with the other door's.

**Weighed.** Not to compare such an end at all. A next dose with no start and a later end would then get the first one's success.

**Still open.** The same date alone as the end at both doors, in UTC with no `time_zone`, is taken too. The FHIR door takes 14 hours off an end whose zone it can't tell, and the record does not say that it did.
To allow those 14 hours to every such end would let some next doses pass for resends. It needs a mark in the record, which was not tried.

**Cost.** None.

**Test.** The rows "one moment" of `TestTheNextDoseThroughAnotherDoorIsToldByItsTimes`. The two resends fail without the fix.
