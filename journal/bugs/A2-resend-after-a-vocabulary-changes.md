# A2. A dispensed order's resend got AE after a vocabulary changed

**Showed.** `resend-is-refused-after-a-vocabulary-changes.py`, also with `closed`. A ward got another cabinet, or was removed. The unchanged resend
got AE, which says that the dose did not leave.

**Cause.** Both doors read a resend by today's tables before its id was looked up, and the cell compared only what they made of it.

**Fix.** An order keeps a digest of its text, and equal digests make a resend. A digest only adds a match. HL7's leaves out MSH-7, MSH-8 and MSH-10,
unless the site reads a field from them, and FHIR's overlooks spaces and the order of members. An order that a door refuses goes to the cell all the
same, with only its id and digest, marked `ResendOnly` as a lapsed order was. Admission can answer that, and never admits it. The same goes for the
sound orders beside it in a flawed message, and for a header that the site's settings refuse. The cell is not asked for a token that may not order at
that hospital, nor about the second of two orders with one id.

**Test.** `TestAResendGetsItsRecordWhateverTheTablesNowMakeOfIt` and its neighbours in `pharmacy/hl7/resend_test.go`,
`TestAResendGetsItsRecordWhateverTheVocabularyNowMakesOfIt` and `TestADigestAddsAMatchAndTakesNoneAway`.

**Cost.** An HL7 or FHIR order is 27 bytes longer. A flawed order with a readable id costs an entry in the log. While the cell can't be asked, it gets
AR or 503, and its final refusal comes later. An order that a restore rebuilt has no digest, so its resend is known only by its fields: see
[N16](N16-refusal-hides-a-record.md).

**Tests replaced.** `TestAnOrderWithNoZoneThatEndedBeforeItWasSentHasLapsed` looked at a flag that is now named `ResendOnly`. It checks the answer
instead.

**Reviewed.** A second model followed each refusal of both doors to see that the id is looked up first. One was not
([N17](N17-too-long-for-a-resend.md)), and a record with no digest was hidden ([N16](N16-refusal-hides-a-record.md)). The test of the lapsed order
asks as much as it did.
