# B185. A nurse's name made `reconcile` count her dose twice

**Found** by an independent test of a0470668.

**Showed** with "Zoë" at a cabinet that speaks `mllp`, and with one that logs names in capitals. `reconcile` raised `different_request`, charted a second dose, and her patient's next was rejected.

**Cause** `reconcile` compared `by` and `prescription` too, and takes any line that differs for another dose. The call also went as UTF-8 with no MSH-18, which in HL7 means ASCII.

**Fix** It compares only the patient, cabinet, drug and quantity, as the manual says. A call or a forwarded event now names UTF-8 in MSH-18 if it needs to. One that is all ASCII is unchanged.
The door's ACKs still name none. Their only such letters are echoes of the sender's own.

**Test** `TestADoseCountsOnceHoweverItsCabinetSpellsItsNurse` and `TestACallNamesItsCharacterSetOnlyIfItNeedsOne`.
