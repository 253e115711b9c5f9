# B67. An error in a 200 became a release that nobody could deny

**Found by** an independent model's test of the connectors.

**Showed.** A gateway answered 200 `{"error": "maintenance"}`. `doubts` showed the reply `{"released":true}`, and the cell refused every truthful resolution.

**Cause.** A row gave its constants though no pointer had found anything. The engine rightly takes `released` for proof.

**Fix.** A row with no `when` must be borne out by the body: at least one pointer finds a value. A true release with only a bad count therefore stays proof.
That alone was not enough. An error often has a request's `id`, which the example's `/id` finds, and a row with `ref = "{call}"` has no pointer at all.
So a success with a member `error`, `errors` or `fault` matches only if the row has pointers and all find a value. To refuse every such body would break a vendor that says `"error": "none"`.

The example's success row got no `when`, since its made-up vendor has no member to compare. The manual advises one.

**Test.** `TestAResponseMeansOnlyWhatTheMappingLists` has the cases, and fails without the fix.

**Cost.** A row whose only pointer is to something that the vendor may leave out now needs a `when`.
