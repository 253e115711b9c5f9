# N137. HL7 messages that waited to pay took a replica above 1 GiB

**Showed.** At a real cell, one hospital's token sent 100 messages at once, each with 65,000 segments of four bytes. The replica's peak was 1,354 MiB.

**Cause.** Since [N14](N14-many-parts-unpaid.md), such a message waits at the throttle after it has been split into segments, and before they are read. It then takes about 13 MB, and the gate counted half a megabyte.
A FHIR body waited in the same way, and was not counted at all.

**Fix.** `Prepay` is told what the door keeps meanwhile, and the connection holds that for as long as it waits. The same flood then peaked at 688 MiB, which is about the collector's soft limit, and the gate closed 83 of its connections.
1,200 FHIR bodies of 64 KB peaked at 669 MiB before, and 643 MiB after.

**Test.** `TestAMessageThatWaitsToPayCountsAsTheMemoryThatItsSegmentsTake` and `TestABodyThatWaitsToPayCountsAgainstItsSender`.

**Cost.** `once.Prepay` has one more argument. A token that has several messages of tens of thousands of segments waiting at one replica loses connections, and must send again.

**Reviewed.** A second model sent an honest message of 64 orders, and one of 252 KB with 4,000 ordinary segments, through a gate with room for 2 MiB. Both passed. They count for 0.1 and 1 MB while they wait, and the second is counted at 1 MB afterwards anyway.
By reading: only the heaviest token loses a connection, and a message that is dropped as it waits has placed nothing. Another connection of that token may lose its ACK, as at any eviction, and its resend gets the record.

At a real cell, a third model sent a message of 64 orders, and one with 3,500 OBX segments, each twice. All got AA, and each dose left once. The flood was not played again.
