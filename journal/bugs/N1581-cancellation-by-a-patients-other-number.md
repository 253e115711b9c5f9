# N1581. A cancellation that named its patient as the order had was refused for another patient's

**Found by** an independent model's test of the clients and connectors.

**Showed.** A hospital knew its patients by an MRN. A FHIR order's subject had a reference and that MRN, and its cancellation only the reference. It got 422, and the dose left.
So it went in HL7, with a cancellation that had only the region's number of the two in the order's PID-3.

**Cause.** For want of the hospital's own number, a cancellation's others were held against the order's patient ([B14](B14-fhir-refuses-to-cancel-its-own-resource.md)). The order had kept only the MRN.

**Fix.** An order keeps a digest of each other number whose type could be a patient's id, with its type, authority and assigner, up to eight. A cancellation with no number of the hospital's own agrees if it has one of those.

**Tried, and not kept.** To overlook a number that is not the hospital's. Then a cancellation that names another patient by such a number stops the order, and `TestTheResourceThatWasServedCanBeCancelled` fails.
For that reason a number that the order never gave is still refused: nothing shows whose it is.

**Wrong guess.** At first the digest had only the number and its authority's first name. An independent model's test showed another clinic's patient with the same digits pass for the order's. It also showed that a reference's version, as in `Patient/17/_history/2`, must be left out.

**Cost.** 26 bytes in an order for each such number, and none where there is no vocabulary. The comparison waits for `unidose upgrade`. An order that an earlier build or a restore made has no such digests.

**Test.** `TestACancellationMayNameItsPatientByAnyNumberThatItsOrderGave`, at both doors. On real processes the first case now gets 200, and the order fails.
