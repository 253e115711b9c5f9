# N173. The Go client said that an order was too far ahead, and it was then dispensed

**Showed.** In another case of [F7](F7-refused-though-dispensed.md), at a real cell, three times of three. An order was dated 5 minutes and 4 s ahead, and the link to the leader held its bytes for 6 s.
The client sent it to another replica, which answered 422, and `Place` returned a `*Problem`. The first attempt then arrived, no longer too far ahead, and the dose left.
With a frozen leader in place of the slow link, nothing was admitted in four tries.

**Cause.** Only a 401 or a 403 was thought to say nothing of an attempt with no answer. But a refusal as too far ahead, or as not yet due, ends by itself.
The other 422s hold for any attempt that comes later.

**Fix.** Those two refusals have the `cause` `too_early`. After an attempt whose fate is open, the client returns a plain error for one, which says that the order's fate is unknown.

**Test.** `TestTooEarlyIsAProblemOnlyIfNoEarlierAttemptCanStillBeAdmitted` and `TestOnlyARefusalThatTimeWillEndSaysThatItIsTooEarly`. At the real cell, `Place` then returned that error all three times.

**Cost.** Such a 422 has one more field. The late attempt is still admitted, as it is a good order by then: a sender with a client of its own must allow for that, and docs/integration.md says so.

The HL7 and FHIR doors admit such a late sending too. No cell can refuse it: it is the very message that a sender is told to send again when it is due.

**Reviewed.** A second model saw both tests fail without the fix, and found nothing. A hedge that is too early while the first attempt still waits also leaves the fate open (`TestAHedgeThatIsTooEarlyLeavesTheFateOpen`).
By reading: a stream's line carries the cause, the pharmacy's client hands the plain error on, and a replica's own resend of a proposal can't take effect after the copy that was refused. No test was replaced.
