# B67. An error in a 200 became a release that nobody could deny

**Found by** an independent model's test of the connectors.

**Showed.** A gateway answered 200 `{"error": "maintenance"}`. `doubts` showed the reply `{"released":true}`, and the cell refused every truthful resolution.

**Cause.** A row gave its constants though no pointer had found anything. The engine rightly takes `released` for proof.

**Fix.** A row with no `when` must be borne out by the body: at least one pointer finds a value. A true release with only a bad count therefore stays proof.
That alone was not enough. An error often has a request's `id`, which the example's `/id` finds, and a row with `ref = "{call}"` has no pointer at all.
So a success that reports an error in one of the common ways matches only if all of the row's pointers find a value, and one is not the ref's.
The first fix lacked that last part, and an independent model's test of it got `{"error": "maintenance", "id": "req-7"}` acknowledged as a bill. An error in other words, with an id, still needs a `when` to keep it out.

The example's success row got no `when`, since its made-up vendor has no member to compare. The manual advises one.

**Test.** `TestAResponseMeansOnlyWhatTheMappingLists` and `TestAnErrorsIDIsNoRef` have the cases, and fail without the fix.

**Cost.** A row whose only pointer is to something that the vendor may leave out now needs a `when`.
