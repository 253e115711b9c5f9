# N2663. Two limits of a timing were passed over

**Showed.** Six doses at 08:00 and 20:00, with no frequency, could all be taken at once. ONCE in ORC-7 beside Q6H in TQ1 gave a year of doses.

**Cause.** Times of day counted as harmless, though nothing else kept the doses apart. And ONCE counted as a frequency, which the pharmacist's overrules, while `X1` is a limit.

**Fix.** Both are refused, by the field's name.

**Test.** `TestNoLimitOfATimingIsPassedOver`, and FHIR's `TestWhatAPrescriptionCannotSayIsRefusedByName`.
