# N178. A FHIR search showed an order to a sender whose create was refused as taken

**Showed.** At a real cell, in a review of [N163](N163-search-finds-another-systems-order.md). An order came as JSON, and was resent over FHIR as `urn:ehr|o_1`. A create of `urn:theatre|o_1` was then refused as taken,
but a search for it found the dose, `completed`. A sender that lost that refusal would believe that its own order was filled. docs/promises.md excuses only the first sending through another door.

**Cause.** A create is held to the first resend through each door too, and the search looked only at the first sending.

**Fix.** A record brings those resends to the door, and the search holds the system to them all (`mayBeUnder`, in `fhir/search.go`). It never hides an order from a system that it was sent under.
Until there is such a resend, an order with no namespace is still found under any system. That is no false answer: the bare id names the order at every door, and a create under that system would get 200.

**Test.** `TestASearchHoldsAnOrderFromAnotherDoorToItsFirstResend`, which has a real engine and failed without the fix. At a real cell, that search then found nothing, and the other three spellings still found the dose.

**Cost.** The library's `Record` has one more field, `Resends`. Nothing that is stored has changed.

**Reviewed.** A second model saw the test fail without the fix, and played the two systems the other way round, for both kinds of resource, with the bar escaped and with a system in another case. Each search agreed with the creates. No test was replaced.
