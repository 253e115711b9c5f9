# N862. A type in lower case picked another number for the patient

**Showed.** In PID-3 `a1^^^^mr~b1`, the patient was b1.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** An identifier's type was compared by case, so a1 was passed over.

**Fix.** It is compared in any case, at both doors. That message is then ambiguous, and is refused.

**Cost.** None.

**Test.** `TestAnIdentifiersTypeCountsInAnyCase`, which fails without the fix.
