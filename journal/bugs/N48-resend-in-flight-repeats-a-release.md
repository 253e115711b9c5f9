# N48. A resend in flight released a dose that `reconcile` had just found

**Showed.** In a review of [R2](R2-unexplained-release.md). A replay's logs were not whole, and a forgotten order was resent. `reconcile` found its release before the resend
had called the cabinet, and raised an incident. The dose left again, or the resend was rejected because of its own dose. A parked resend was billed again in the same way.

**Cause.** A call looked for proof only under its own position, and only once it was needed. The forgotten call has another position.

**Fix.** A call that the resend has not tried takes the logged line, as in a replay. One that is out or parked finds the proof when it would be made next.
If the line is of a later call, such as the bill, a resend that has released nothing failed as `fenced`, and since [N79](N79-billed-resend-fails.md) is in doubt. Another order under that id goes on.
A line whose record may have expired is now passed over for an order in flight too, since it may be of an earlier order under the id.

**Test.** `TestAResendInFlightTakesTheReleaseThatALogShowsInPlaceOfItsOwn`, and the four after it.

**Cost.** A void, and a parked order that resumes, look through all the incidents. Orders that wait ahead of the resend in its bin may fail, as they do when any call overtakes them.
An attempt that is already out can't be recalled.

**Reviewed.** A second model read it against a resend with no position yet, one whose call is out, voided or parked, an unreadable reply, an id that is used again and
calls from within a replay, and found no second dose or panic beyond the cost above. Its tests were run again, and they check a restart at each step. No test was replaced.
