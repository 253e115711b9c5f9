# N260. Over `mllp`, a preliminary value in an AA is believed

**Showed.** On real processes. A cabinet answered with an AA whose count of the bin was marked as preliminary, and then with a second AA that had the same ref and another count.
The one dose raised `performed_twice` and counted twice, so the patient's next order was rejected. By reading, a formulary's preliminary limit is believed too.

**Found by** the model that tested N246's fix, which did not cause it.

**Cause.** Only a no must be final ([N248](N248-preliminary-no-passes-for-final.md)), and two replies that differ are taken for two performances.

**Tried.** [N231](N231-ref-cut-at-a-delimiter.md)'s fix refused every value that is not final. A second release then went uncounted, and a person could void a call that had been performed
([N241](N241-preliminary-ack-proves-nothing.md)). A dose that counts twice is the lesser harm, so that was undone.

**Fix.** See [One ref, one performance](../refs.md). The connector marks such a reply, which then proves a performance and yields to the final one.

**Test.** `TestAValueThatIsNotFinalIsProofAndNotTheAnswer`, `TestEachRefIsOnePerformanceHoweverPartialItsReplies` and `TestAPartialReplyAnswersNothingAndNobodyMayDenyItsDose`.
Three rows of the connector's tests asserted the old reading, and now assert this one.

**A second model's review.** The three changed rows are as strict as before. Each still demands one exact result, and a test beside them holds the value and its mark.
A final value that came only in the log corrected nothing: see [N391](N391-log-corrects-no-incident.md).
