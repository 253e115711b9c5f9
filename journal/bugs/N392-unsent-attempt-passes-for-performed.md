# N392. An attempt that was never sent passed for one that was performed

**Showed.** On real processes. A voided call got a late reply with a bad count, so its next attempt went into doubt unsent, to wait for a person's count. `reconcile --void-absent` then refused the whole log,
for lacking that attempt, and so voided nobody's call. By reading, `unfence` would have refused it too.

**Found by** a second model's review of [One ref, one performance](../refs.md).

**Cause.** The unsent attempt holds the earlier one's reply, so that nobody can deny its dose. The lists of doubts and of attempts took that for its own.

**Fix.** `ProofOf` gives a reply only if it is the attempt's own. The unsent attempt may be voided, as its `if_void` always said. That sends nothing, and the dose still can't be denied.

**Test.** `TestAnEarlierAttemptsPartialReplyIsNoProofOfOneThatWasNeverSent`.

**Checked** by another model, by reading. It found no error. Formats 7 and 11 never set `heard` without `performed`, so a proof on an old disk still bars a void.
