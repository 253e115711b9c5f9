# N144. `unfence` refused whole logs for a call that an old order never owed

**Showed.** In a review of [N51](N51-old-forgotten-order-is-never-billed.md). A forgotten order for a drug that is not controlled was released before retention began, and billed since.
The register's log began later than that release, as one does that is fetched only as far back as records are kept. The runbook's plain command refused it, and the cell stayed fenced.

**Cause.** The sign was raised for every call that the order's lines lack, though its replies show that it would never make that one.

**Fix.** A call is passed over if `Recovery.Owes` denies it, given one plain reply to each call before it (`mayOwe`, in `operator/owed.go`). With a reply that is missing, repeated or unreadable the sign stays.

**Test.** `TestAnOldOrderThatWasBilledLateNeedsNoLogOfACallThatItNeverOwed`.

**Cost.** `Owes` must now be right when it reports false for such replies, and says so. The pharmacy's was.
