# N973. A redelivery could stop `reconcile` half way

**Found** by the outside checker's scenario of a vendor's cabinets.

**Showed.** `reconcile --guided` ended with `that call was sent again under its key`, and left its other voids unmade.

**Cause.** The command leaves a call in doubt if it has been redelivered since the restart. A redelivery between its own listing and its resolution was caught only by the cell, and the command took that refusal for an error.

**Fix.** After a refused void it lists the doubts again, and passes over the call if that has changed. We weighed holding all calls until the log has been copied, but every order would then wait for a person.

**Cost.** None.

**Test.** `TestACallThatIsRedeliveredAsItIsVoidedIsLeftInDoubt`, which failed before.

**Reviewed** by a second model, by reading. It makes no void that it would not have made had the redelivery come before the listing. A void that took effect but whose answer was lost is now counted as left in doubt, where it was an error. Only the tally is wrong.
