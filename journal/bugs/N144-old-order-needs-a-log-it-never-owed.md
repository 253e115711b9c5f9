# N144. `unfence` refused whole logs for a call that an old order never owed

**Showed.** In a review of [N51](N51-old-forgotten-order-is-never-billed.md). A forgotten order for a drug that is not controlled was released before retention began, and billed since.
The register's log began later than that release, as one does that is fetched only as far back as records are kept. The runbook's plain command refused it, and the cell stayed fenced.

**Cause.** The sign was raised for every call that the order's lines lack, though its replies show that it would never make that one.

**Fix.** A call is passed over if `Recovery.Owes` denies it, given one plain reply to each call before it (`mayOwe`, in `operator/owed.go`). With a reply that is missing, repeated or unreadable the sign stays.

**Test.** `TestAnOldOrderThatWasBilledLateNeedsNoLogOfACallThatItNeverOwed`.

**Cost.** `Owes` must now be right when it reports false for such replies, and says so. The pharmacy's was.

**Reviewed.** A second model tried logs that lack the release. They are refused by another sign, and with `--despite` the order is not run, so no dose leaves
(`TestAnOldOrderIsNotReleasedAgainBecauseItsReleaseWasRotatedAway`). That matters, since the pharmacy's `Owes` speaks only of bills and entries, and denies the cabinet's call.
A reply that is plain only once abridged did lose the sign: see [N159](N159-broken-extra-field-hides-an-owed-bill.md), which is fixed. No test was replaced.
