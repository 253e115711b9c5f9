# C8. A void was taken against a reply that said "released"

**Showed.** `void-after-long-reply.py`: the cabinet's reply had 3,300 short members, or one byte that was not UTF-8. A person's wrong "never
performed" was taken, and a dose left twice with no incident.

**Cause.** The shim abridged a reply by the size of its members, gave up above 3 KiB, and did not abridge a flawed one at all. So the cell had nothing
to hold against the void.

**Fix.** One function, `Abridge` in `internal/core/app`, cuts a reply down to the fields that its call declares, for the shim and for `reconcile`. The
shim uses it for every bad reply that is known to be performed, over `lines`, HTTP and MLLP, where an ACK now yields its sound observations. A doubled
field proves nothing, and an error is still no proof. Over HTTP, a body that names another call is no longer proof of this one.

**Test.** `TestABadReplyThatWasPerformedIsReportedWithTheFieldsThatItsCallDeclares` and
`TestABadACKThatWasPerformedIsReportedWithTheFieldsThatItsCallDeclares`.

**Cost.** An abridged reply, as `doubts` and `incidents` show it, has only the declared fields, and the system's ref as `logged_ref`.

**Tests replaced.** `TestAReplyThatIsTooLongIsReportedWithItsShortMembers` and `TestAbridgingDoesNotChooseBetweenTwoMembersOfOneName` tested the
function that is gone. They are the cases "a long member" and "a doubled member" of the first test above.
The simulator's flaws "not UTF-8" and "too deep" gave false fields beside a flawed note, and so wanted such a reply to prove nothing. They now give
the true fields, and a void against them must be refused. The audit still catches a record that holds such a reply.

**Reviewed.** A second model read `Abridge` and its callers in all three protocols, and found nothing. A reply that never ends is still no proof. The
simulator's two changed flaws no longer lie, but a void against them must now be refused, and other flaws still lie.
