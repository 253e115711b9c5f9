# N361. The doors gave a final answer in five cases where they can't tell

**Showed.** The fixes of [N16](N16-refusal-hides-a-record.md) and [N320](N320-resend-from-a-disk-of-format-7.md) left one false AA and four false refusals, which their author listed.

**Cause.** Each guessed what an earlier build or earlier settings had made of the text.

**Fix.** Each now gets AR with `cannot_tell`, or 503. [Resends](../resends.md#the-review) has the cases and the reasons.

**Test.** `TestAMessageThatAgreesOnlyInAnotherZoneCannotBeTold`, `TestNoRefusalThatASiteOrABuildDecidesIsFinalAgainstARecordWithNoDigest`, `TestAnUndatedMessageMayBeTheOneThatARestoreRebuilt` and
`TestWhatABuildOfFormat7AdmittedIsNotRefusedForGood`.

**Tests replaced.** Three expectations were the bug. `TestARefusalSaysSoIfItsIDHasARecord` wanted AE after a site changed its controls or processing id. It now asks the same of six messages that no site could take,
and the old two kinds must get AR. `TestAResendWithNoDigestIsKnown…` wants AR for an MSH-11 of T. `TestAnOrderFromADiskOfFormat7GetsItsRecord` wanted AA after a site's zone was set. It now sets the vocabulary's, and the site's must give AR.

**Cost.** Such a message stays on its sender's queue until a person reads the record.

**Checked** by another model, by reading. Each of the three replaced expectations still demands one exact answer, and each case that was taken out is demanded again in `past_test.go`. It found no error in the fix.
