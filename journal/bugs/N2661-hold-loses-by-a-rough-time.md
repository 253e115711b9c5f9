# N2661. A hold lost to an earlier message, and got AA

**Showed.** FHIR made a prescription active at 09:28:10. A later HL7 hold dated 09:28, or in Chicago's time with no zone, got AA, and the next dose left.

**Cause.** ORC-9 was read as its minute's first moment, and as UTC. The hold then looked like an old resend.

**Fix.** A hold that loses gets AE if its time could be no earlier than the winner's. To date it by its minute's end would instead undo a true resumption. A resumption with no zone is stored with `-00:00`, so one sender's own times still compare.

**Test.** `TestAHoldThatLosesOnlyByARoughTimeIsRefused`.
