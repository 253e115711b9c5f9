# N1250. One message that had waited let a cancelled dose leave after a restore

**Found** by an independent model's test of the fixes to names and cancellations. It came with an attempt at [N884](N884-new-hl7-orders-read-as-early.md), and no release has it.

**Showed.** An HL7 sender writes UTC with no offset. Its only message before the backup had waited an hour. Its next order is placed and cancelled, the cell is restored, and the same bytes come again. They get AA, and the dose leaves.

**Cause.** The cell took the wait for a zone, and added that hour to the order's date, which then lay after the lifting.

**Fix.** The cell learns nothing of senders' clocks, and goes by the date alone.

**Weighed.** A resend that would lie in the future proves the learned hours wrong, and could lower them. That mends the tester's script, but the same resend an hour later proves nothing, and would leave.

**Cost.** N884 is open again for a sender with no zone. The state has no table of clocks, and an HL7 order is 14 bytes smaller.

**Test.** `TestAMessageThatWaitedDoesNotMakeAnOrderOfTheLostTimeLookNew` failed before, with its orders marked as having no zone. That mark went with the mechanism.
