# N14. A token's messages of very many parts took the processor unpaid

**Showed.** Found while trying to break [A4](A4-unpaid-hl7-messages.md) and [S2](S2-wordy-hl7-message.md). On a busy machine, an HL7 message of 5 KB, whose 64 orders shared a
PID-3 of 390 repetitions, took 176 ms to read. It was charged 5 ms, and nothing if one of its orders was a resend. A FHIR body of 21,000 empty notes
took 103 ms, and was never charged.

**Cause.** The time goes by a message's parts, and shared segments are read for each order. The charge went by its length.

**Fix.** Both doors count the parts first. For those beyond a usual order's, `once.Prepay` waits at the throttle before they are read. That is not
refunded, and is not left as a debt, which a sender could shed by hanging up.

**Test.** `TestAMessageOfVeryManyPartsIsPaidForBeforeItIsRead` and `TestABodyOfVeryManyPartsIsPaidForBeforeItIsRead`. Neither flood was played against a whole cell.

**Cost.** The library has one more function. A port reads 25,000 such extra parts a second for each core, up to six, and an honest HL7 message of 64 orders has some 4,000.

**Reviewed.** A second model closed the connection while a body waited, and found [N60](N60-hang-up-before-paying.md): a sender could still shed the charge by hanging up.

A third played both floods against a cell, and found [N137](N137-waiting-messages-hold-memory.md).
