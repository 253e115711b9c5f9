# N121. A FHIR order that said "do not perform" in a plain extension was dispensed

**Showed.** In a run of about 270 spellings at the FHIR door. Three that are not valid FHIR released a dose: `request-doNotPerform` and `request-replaces` as plain extensions,
and the tag `HTEST` with a space before it.

**Cause.** A plain extension may not change a resource's meaning, so none was read. The tag was compared as it came.

**Fix.** The two extensions are refused by name, and a tag is trimmed first. A site's own extension is still not read, as docs/fhir-elements.md says.

**Test.** Three more cases in pharmacy/fhir/dosage_test.go, each of which was accepted before.

**Cost.** Those requests get 422.

**Reviewed.** A second model read it and its cases, and found nothing. The extension is refused whatever its value, and only at the top of the resource.

A third model sent six extensions to a real cell. The two were refused, with a version too, and three harmless ones were dispensed.
