# N280. An order's page ignored its incidents

**Showed.** On a real cell. A cabinet call was resolved as never performed, its order failed, and then the true reply came. The page still said "No dose was released for
this order, and none will be", and a resend got 424 with "released nothing". Another order, whose release a log had disproved, still said "Dispensed".

**Cause.** A final record never changes, and everything that spoke of an order read only the record. The page even stopped asking once it was final.

**Fix.** The engine finds a task's incidents, and each read or resend carries their number beside the record. The page, the 424, the HL7 and FHIR refusals and `order` all go by that.
See [the decision](../what-is-now-known.md). The Incidents page also took a repeat that the cabinet refused for a dose that never left, and no longer does.

**Tests.** `TestAnOrdersPageSaysWhatItsIncidentsProve`, `TestNobodyIsMisledAboutAnOrderThatFailedOnAWrongWord`, and the scene `tooLate` in Chromium.

**Reviewed.** A second model played the wrong void on a real cell, in Chromium. The page said that one dose had left, to a token that may only read too. It and the 424 still said so after the hospital had moved, and after the incident was closed. Markup in a note stayed text.
