# C9. A second reply after a resolution did not count its dose

**Showed.** `second_reply_after_resolution_test.go`: a call was put to `settle` and rightly resolved by a person, and then two different replies came.
The extra dose was not charted.

**Cause.** An unasked reply was taken for a second one only if nobody had been asked to settle the call, since the first answer might have been a
void.

**Fix.** A void after a person's "performed" raises `performed_but_void`, so the engine looks for that incident instead. One reply that comes twice,
or a person's wrong count, still adds no dose.

**Test.** `TestASecondReplyCountsItsDoseAfterSettleWasAskedAndAPersonAnswered`.

**Cost.** None.

**Reviewed.** A second model found that an unasked reply need not follow another, so one reply and a wrong count charted two doses.
[N46](N46-replies-after-a-resolution.md) replaces the look for `performed_but_void`. This bug's test passes unchanged.
