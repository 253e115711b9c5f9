# B166. A FHIR removal ignored the hospital's key

**Found** by an independent test of a0470668.

**Showed.** It named its order by the filler's number, so one release was two doses. A `urn:uuid:` got 400.

**Cause.** It had a reader of references of its own.

**Fix.** It shares that of `basedOn`. A number that is plainly not the key is refused, as is an HL7 movement of a site that is barred.

**Test.** `TestARemovalNamesItsOrderAsADoseNamesItsPrescription`.
