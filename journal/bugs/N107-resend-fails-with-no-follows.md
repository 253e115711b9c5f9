# N107. In an application with no `Follows`, a resend was answered `failed` though a log showed that it had acted

**Showed.** In a review of [N79](N79-billed-resend-fails.md), whose fix left this case.

**Cause.** The task could not go on, since the forgotten history may have made its earlier calls too. It was failed, which says that nothing was ever done.

**Fix.** It ends as `unexplained`, with the reason `fenced`, and its incident stays open.

**Test.** `TestAResendDoesNotFailOnceALogShowsACallThatIsNotSaidToFollowAnother`.

**Cost.** None.

**Reviewed.** A second model read it, and found nothing. No other case was run.
