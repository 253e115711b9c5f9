# A4. One hospital's token stopped the cell with flawed HL7 messages

**Showed.** `flood-that-nobody-pays-for.py hl7`. An ordering token got 62,000 AEs a second, and no honest order of 30 was dispensed within 5 s.

**Cause.** Only the replica's own refusals were charged to a connection, and a door's were not.

**Fix.** The library charges every TCP door's connection for each byte that it reads and each message that the door digests. It refunds the latest message when a task is admitted or found. So ignored ACKs, rubbish between frames and the cell's final refusals are paid for too, in any application's door.

**Test.** `TestATCPDoorReadsSlowlyOnlyWhatLeadsToNoTask`.

**Cost.** A door that reads its next message before the last one's `Submit` has returned gets no refund for it, so it is slowed above some 800 messages a second for each core. The HL7 door does not read ahead.

**Reviewed.** A second model timed messages against their charge, and found some that cost over thirty times as much, or were refunded: see
[N14](N14-many-parts-unpaid.md).
