# N872. A resend at another door was taken if its dose ended when it started

**Showed.** TQ1-7 and TQ1-8 were one moment, and the FHIR resend had the same two times in `validityPeriod`. It was refused as taken, in either order. [B24](B24-next-dose-at-another-door.md)'s fix brought this in.

**Found by** an independent model's test of the doors' fixes.

**Cause.** A door lengthens such a dosing to 5 minutes, but not a `validityPeriod`. That end was compared as if the sender had stated it.

**Fix.** A period of exactly 5 minutes may have been stated to end at its start or at its end. Either may agree with the other door's.

**Weighed.** Not to compare such an end at all. A next dose with no start and a later end would then get the first one's success.

**What that left.** The same date alone as the end at both doors, in UTC with no `time_zone`, was taken too. The FHIR door takes 14 hours off an end whose zone it can't tell. We thought that this needed a mark in the record.
It does not: one end is then the last instant of a day in UTC, and the other is exactly 14 hours before it. A door that sees such a pair asks again with the record's end. That needs no version, and lets no other end pass.

**Cost.** None.

**Test.** The rows "one moment" of `TestTheNextDoseThroughAnotherDoorIsToldByItsTimes`, and `TestAnEndThatIsADateAloneIsTheOneThatTheOtherDoorCutShort`. Each fails without its fix.
