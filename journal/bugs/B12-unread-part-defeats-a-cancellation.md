# B12. A part that is "not read" defeated a cancellation

**Showed.** An HL7 DC was refused, and its dose left, for a 9 KiB note, a line feed in a note, or MSH-16 `NE`. So was a FHIR cancellation with a contained PractitionerRole, or with a filler's identifier beside its own.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** Both doors checked the whole message as a new order's before they asked whether it cancels. Each check that was added for orders became one more way to lose a cancellation.

**Fix.** A cancellation has a reader of its own, which is never given the rest. At the HL7 door its scope has only the fields that name the order, and the parser goes on past a stray line, so even a damaged or overlong frame has its cancellations made.
At the FHIR door the resource is never decoded whole.

What still refuses one is what leaves its meaning unsure: another type of message, a training or replayed message, an id that a line break or an ADD may have cut short, a deciding member that is given twice, a modifier on the resource, or an intent that is no order.

**Weighed.** To exempt cancellations from each check in turn: the next check would bring the fault back. To skip stray lines and answer AA: the line may be a broken ORC, so the ACK is AE unless the frame has no other `ORC|`.
To take ORM^O01: it may cancel a laboratory's order of the same number. An HL7 batch, a FHIR Bundle and a body over 64 KiB are still refused unread, and say so.

**Cost.** None in speed. A message that is refused as a whole may now have made its cancellations. Those have no ERR.

**Test.** `TestNothingElseInItsMessageDefeatsACancellation`, `TestTheStartOfAnOverlongMessageStillCancels` and `TestNothingElseInItsResourceDefeatsACancellation`. All fail on 3db4aa1d.
