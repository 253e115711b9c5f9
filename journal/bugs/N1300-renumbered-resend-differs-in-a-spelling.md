# N1300. A renumbered resend was dispensed again if a spelling or a table differed

**Found by** an independent model's test of the clients and connectors.

**Showed.** `|F^RX` came again as `A|F^RX^1.2.3^ISO`, and two doses left. So they did if a FHIR identifier gained a system, or if the ward had been given another cabinet meanwhile.

**Cause.** The two were compared as a resend is under one id. There a difference gets the second refused, so to be strict is safe. Under two ids it gets the second placed.

**Fix.** Only what makes two doses now counts: the patient, the cabinet, the drug, the quantity, the times, and namespaces that contradict each other. An order also keeps a digest of its text without its numbers, which no table or zone can change.

**Cost.** 26 bytes and one more digest for each FHIR order, and for each HL7 order of a site with several fields for its id. An order that differs from its namesake only in its sender is refused.

**Wrong guess.** At first the cabinet did not count. A dose that was cancelled at one ward and ordered at another was then refused.

**Test.** `TestARenumberedResendIsKnownWhateverTheTablesNowMakeOfIt`, `TestARenumberedResendIsKnownThoughItsSystemOrItsTablesAreNew`, and the row "its namespace is respelt" of `TestAnOrderIsOneUnderEachOfItsNumbers`.
