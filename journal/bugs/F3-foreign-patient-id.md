# F3. Another hospital's patient number was taken for this hospital's

**Showed.** `foreign-patient-id-is-taken-for-ours.py`. With no vocabulary, `222^^^OTHERHOSP^MR` released 8 tablets for h001's patient 222. A FHIR
identifier's `system` did the same.

**Cause.** The assigning authority was looked at only if the vocabulary listed some.

**Fix.** With no `patient_id_authorities`, a message is refused if an identifier that could be the hospital's own names any authority but the
hospital. It is not passed over, since a subject's reference would then be a second id for one patient. With no authority, the assigning facility,
agency or jurisdiction, or FHIR's `assigner`, says whose number it is. A site that picks the identifier by place, as `PID-3(2)`, has its authority
checked too. The resend of a stored order gets its record (A2).

**Test.** `TestAnotherAuthoritysNumberIsNotThisHospitalsPatient`, at each door.

**Cost.** A sender that calls its hospital by another name than its id, as every FHIR `system` does, is refused until `patient_id_authorities` lists
that name. The refusal names the setting.

**Tests replaced.** `TestASiteChangesTheMapping` took a number of the authority `ssa` for the patient. That number is now the hospital's.

**Reviewed.** A second model traced lists of identifiers, a site's own path, national numbers, and a FHIR reference beside an identifier, by
reading, and found no way for a foreign number. `TestASiteChangesTheMapping` still checks each mapping that it did.

A third model sent about 5,000 HL7 messages and 300 FHIR requests, each with one field or element changed and each twice, to real cells of 4d6f7d2 and of 275780e. No resend got another answer, and a dose left once for each AA,
200 or 201 and for nothing else. All that is newly refused has another authority's number, no date, a malformed MSH-7 or the extension of [N121](N121-do-not-perform-as-an-extension.md).
