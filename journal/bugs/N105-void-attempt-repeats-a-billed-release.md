# N105. A resend whose own attempt was void released a second dose, though its bill had been found

**Showed.** In a review of [N79](N79-billed-resend-fails.md). A replay's logs were not whole. A forgotten order was resent, and its cabinet call was out when `reconcile` found its old bill.
That attempt proved void, and the call was made again.

**Cause.** The bill put the cabinet call in doubt only if no attempt was out at that moment.

**Fix.** The void of an attempt looks for a logged call that follows it (`doubtIfFollowed`).

**Test.** `TestAResendWhoseOwnAttemptProvesVoidReleasesNothingOnceALogShowsItsBill`.

**Cost.** As for N79: the order holds up its bin until the cabinet's log is reconciled.

**Reviewed.** A second model read every way in which an attempt that is out becomes needed again. In a cell that keeps the task, each goes through `void` or takes a logged attempt. No other case was run.
