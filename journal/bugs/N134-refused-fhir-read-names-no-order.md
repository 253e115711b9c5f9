# N134. A refused FHIR read was missing from its patient's trail

**Showed.** Found by reading, and then in a test of what the door tells the trail. A search by `_id`, by `prescription` or by `identifier=SYSTEM|VALUE` that got 401 or 403 named no order.
A read of `MedicationRequest/o.-1` named the order `o.-1`, though it asks for `o_1`. So neither was in the trail of that order's patient.

**Cause.** The door read a refused URL in one way, and an allowed one in another.

**Fix.** Both go by the same table of search parameters, and turn a resource's id into an order's.

**Test.** `TestARefusalNamesToTheTrailWhatItsRequestWouldHaveRead`.

**Cost.** None.

**Reviewed.** A second model read each search parameter against what an allowed request reads, and ran the test. The fix holds. The search itself had [N163](N163-search-finds-another-systems-order.md).

A third model had another hospital's token ask a real cell for one order, or for its patient, in ten ways, seven of them over FHIR. Each got 403, and each was in that patient's trail.
At some fifty routes and spellings in all, and in streams and HL7, that token, which had every role at its own hospital, saw and changed nothing of another's.
