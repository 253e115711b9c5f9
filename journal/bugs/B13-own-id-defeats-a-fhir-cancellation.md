# B13. A FHIR request with an id of its own could be placed, but not cancelled

**Showed.** The order got 202. The same resource, posted as `stopped`, got 400, and the dose left.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** A cancellation's `id` was held against the order's id, though an order's is ignored.

**Fix.** It counts only in a PUT to `/ID`, where R4 demands the 400. That refusal now says that nothing was cancelled. PATCH and DELETE, which got 404 while the dose left, get 405. A refused PUT is listed under the id in its URL.

**Weighed.** To cancel by the identifier when the URL has the sender's own id. The URL may then name another order, and which is meant would be a guess.

**Cost.** None.

**Test.** `TestARequestsOwnIDCountsOnlyInAnUpdateByID`, which fails on 3db4aa1d.
