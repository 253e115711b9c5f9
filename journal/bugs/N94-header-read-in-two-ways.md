# N94. Codes of the HL7 header were judged in one spelling and used in another

**Showed** when every field of a message was sent in seven other spellings, as [F2](F2-facility-skips-its-site.md) suggests. MSH-16 as `ne` or `NE ` passed the rule that a sender must hear of
rejections, and was then taken for `AL`, so a sender got ACKs that it had declined. `ER ` in MSH-15 was taken for `AL` too. A space or an empty repetition in MSH-8, MSH-9, MSH-11, MSH-12 or
ORC-1 got a good order refused, though any other field may have one.

**Cause.** The allow-list trims a field, drops its empty repetitions and ignores the case of a code. The door read those fields a second time, raw.

**Fix.** It reads them as the allow-list does.

**Test.** `TestEveryFieldMeansTheSameHoweverItIsSpelt` and `TestNoSpellingLetsASenderGoWithoutHearingOfARejection`.

**Cost.** Such an MSH-16 is now refused by name, as `NE` is.

**Reviewed.** A second model sent 16 more spellings of those fields, most with a second value that contradicts the first. Each was refused, but for a blank MSH-15 and MSH-16, which count as empty.
